# Landing the speed work of 0.7.0

> The failures of CI and their causes, what the independent tests found, and what was undone.

## Failures of CI

| check | cause |
|---|---|
| Audit `tablet-loss` from 0.3.0, after three green runs | An unbounded recursion in planning, which 0.6.0 has too. It aborted an archive. |
| The console's test of assignments | Probably a form that listed assigned boards as unchecked while it loaded. That is fixed, and was not proved to be the cause. |
| The console's test of all items, in 1 of 4 runs | It could edit a stale row. An independent check found the changed test as strict. |
| `season/baseline_disk` | [A prepared archive had no log mirror](../bugs/0.7/prepared-archive-lacks-log-mirror.md). |
| `call_faults` | [The log mirror's yielding of its space](../bugs/0.7/log-mirror-fills-disk.md), which was undone. The test of every file call passed afterwards. |

## Independent tests

| subject | bugs | fixed | of which the fixes had caused |
|---|--:|--:|--:|
| Lineages, the log mirror and repeated board creations | 6 | 2 | 1, open |
| Clocks, attachments, closings and the speed work | 3 | 1 | 1, fixed |
| The fixes of those finds | 3 | 2, by undoing their cause | 3 |

No test of the speed work found a fault. These had none: the panics, the suspend, the reopenings, the console's fixes, the order of uploads, and the remainder of the log mirror's fix after a part was undone.

## Undone

[The backoff of repairs](repair-backoff.md), and the log mirror's yielding of its space.

## Tests that became weaker

- The test of a moved lineage needs a reboot to end it, as the new design does.
- `fleet run` declares fast links local, so it no longer tests their measurement. `--final-relays` ends with four rounds of 30 minutes instead of two of 4.
- The checker excuses too much in a `no_relay` meeting that is not with an archive. No generated scenario has one.

An independent reading of all 48 cases and audit files of 0.6.0 that have changed found these. [A later round](restored-tests.md) has corrected the weaker ones, and decided the doubtful ones by experiment.

| file | finding |
|---|---|
| `audit/history.py`, `audit/tasks.py` | Weaker. An archive that was once damaged keeps the exemption for pending tasks after its refill, and the exemption no longer requires `has_births`. |
| `clients_work_with_release_0_4` | Weaker. It no longer requires that writes ignore unknown query keys, which is now a bug. |
| `joined_board_on_damaged_full_disk` | Weaker. The write that must be refused has 800 kB instead of one draw. |
| `late_edit_replaces_substitute_of_tablet` | Weaker. Its late edit replaces no substitute. It needs a variant with entries of 0.6.0, or a late edit of `truck`. |
| `damaged_run_keeps_task_pending`, `write_off_starts_endless_repairs`, `move_revives_substitute_after_reissue` | Doubtful. The original trigger or timing may no longer run. |
| `substitute_beats_late_edit`, `unarchived_move_shows_written_off_value` | Doubtful. The first's control accepts either board, and the second accepts a pending task. |
| `audit/cases/durability.py` | Doubtful. It damages both copies of the identity. A Rust test covers one damaged copy. |

## Left

- `catch_up_reads_whole_backlog` was repeated 14 times, not 20. The new Rust tests ran only in CI, apart from those of the codec and the lineage.
- The fix of N3 has a price: after an undetected restore and a reboot, a retry from a slow clock counts. Release 0.6.0 was right there.
- Memory was not measured at ten times the backlog that failed.
- Leads without a case: a repair's bytes grow from 346 to 1,035 during a burst; three of 60 tablets once downloaded twice their transfer; a duplicate board of 0.6.0 may get no notice.
