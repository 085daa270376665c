# K47: writes got `storage_full` while relay data stayed

- **Found by** independent model testers of storage and of field use.
- **Symptom.** It happened beside a large carried snapshot, at a file size limit, and after an upgrade from 0.3.0 with little space.
- **Cause.** The drop was one transaction with a whole save point, or with the whole conversion. At a file size limit, the write-ahead
  log held pages that the database could never take.
- **Fix.** Relay entries are dropped in small commits, as journal events; carried snapshots and a gateway's boards follow. A commit
  that would grow the database beyond a size limit fails as `Full`. A conversion that does not fit is deferred, and the journal
  continues in the present format. Free pages are returned to the file system before a write is refused, since the mirror needs space
  too, and a write that does not fit no longer fails its group.
- **Test.** `a_journal_replays_without_the_relay_data_that_a_full_disk_has_dropped`,
  `deallocating_free_pages_frees_their_space_and_keeps_the_content`, and the regression cases `full_disk_keeps_relay_data`,
  `file_size_limit_keeps_relay_data`, `upgrade_on_nearly_full_disk` and `kill_during_deferred_conversion`.
- **Cost.** While the disk is full, each commit is followed by a checkpoint. Not measured.
