# `fleet run` skipped its last checks, and succeeded

Found by a tester of 0.6.0. With two archives and no fault, 1 of 17 devices was settled, so no tablet's boards were compared, and the exit status was 0.
Without an archive, a scenario that did not end quiescent had no check of task placement, and succeeded too.

**Cause.** There were two.

- In compressed time a contact had a session when it opened, and one before it closed. The two archives' last meeting lasts an hour, so they exchanged the tablets' uploads and their repairs
  only at its end. The checker settles a device only after the archive's last progress, which was then later than every visit.
- The exit status depended only on violations and undelivered transactions.

**Fix.** An open contact between archives has a session every 300 s, if either has new data. `fleet run`, `fleet simulate` and `fleet check` fail unless task placement was checked and each device that
the scenario leaves running is settled. That includes a device that has no final read, such as after an interrupt. `--allow-skipped-checks` is for a scenario without final meetings.

**Tests.** `archives_exchange_an_upload_before_their_meeting_ends` and `run_fails_if_a_device_is_not_settled_or_task_placement_is_not_checked`.

**Cost.** Up to 11 more sessions between the archives in each hour of their meetings. Its time was not measured.
