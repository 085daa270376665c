# The log mirror kept the space of an archive's rebuild

**Found by** a tester of [the log mirror's limit](log-mirror-fills-disk.md). Release 0.6.0 passes.

**Showed as** `storage_full` for each commit, also after a restart, once a database of 69 MiB on a disk of 200 MiB was damaged.

**Cause.** No rebuild took space from the log mirror, so the store was built in memory. That affected a database above about a third of the disk, against half in 0.6.0.

**Fix.** After an attempt that lacked space, the rebuild syncs `salvage/`, reads its entries once more, removes the segments that have only such entries, and tries again. See [the options](../../decisions/log-mirror.md#a-rebuild).

No interruption loses an entry. A rebuild's entries are the union of those in `salvage/`, the mirror and the log mirror, and a removal leaves that union as it is. Nothing changes a row of `salvage/`:
its connection never checkpoints, and an archive renames it only after a rebuild has ended.

Nothing is removed if the entries could not fit even then, if they have less than 1 MiB, or if the disk and the quota have three times their length, as after one failed write or at a file size limit.

**Test.** `progress/log_mirror_keeps_space_from_rebuild`, and `safety/rebuild_removes_only_intact_copy`, which damages two entries and kills the rebuild after the removal.

**Cost.** Such a rebuild takes two attempts and one more scan. Until it ends, `salvage/` has the only local copy of those entries, as in 0.6.0. It stays so if the entries fit but their boards do not.

**A second bug followed.** A tester showed that `quarantine/` then kept the log mirror's space without a time limit. After the loss of the database, the next rebuild deleted it unread, and the archive lacked confirmed entries.
A rebuild now deletes it if the whole log mirror does not fit beside it (`safety/quarantine_keeps_log_mirror_space`). On such a disk an operator has no copy of the damaged store.
