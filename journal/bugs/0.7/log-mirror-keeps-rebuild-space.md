# The log mirror keeps the space of an archive's rebuild (open)

**Found by** a tester of [the log mirror's limit](log-mirror-fills-disk.md). Release 0.6.0 passes.

**Shows as** `storage_full` for each commit, also after a restart, once a database of 69 MiB on a disk of 200 MiB is damaged.

**Cause.** No rebuild takes space from the log mirror, so the store is built in memory. The log mirror of such a store is never shortened, since it can be the only intact copy. That affects a database above about a third of the disk, against half in 0.6.0.

**Left to try.** Remove each segment once the new store has committed its entries, or they were read intact from `salvage/`. No attempt was made. An interrupted rebuild starts again from its sources, so a removal at the wrong time loses entries.

**Test.** `progress/log_mirror_keeps_space_from_rebuild`, an expected failure.
