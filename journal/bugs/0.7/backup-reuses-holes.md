# A meeting during a backup blocked all writes if the disk had been full once

**Found by** a tester of [the space of a blocked checkpoint](meeting-during-backup-blocks-writes.md).

**Showed as** 1 of 1,000 saved commits after the backup, and 0 after a restart. The write-ahead log had 136 MiB.

**Cause.** The full disk had turned the database's free pages into holes. Relay data reused them, so the file's length did not grow, and no space was kept for the checkpoint.

**Fix.** The writer sums the free pages that its commits take, and limits the sum to the uncopied part of the write-ahead log before each transaction. The lesser of that and the file's holes counts as growth.

| rejected on paper | because |
|---|---|
| Used length minus allocated blocks | A compressing file system would always seem to lack that space. |
| The net decrease of the free pages | A checkpoint also writes pages that were taken and freed again. |

**Test.** `progress/meeting_during_backup_reuses_holes`.

**Cost.** While uncopied commits have taken free pages, one read of the log's frame counts and one `stat` for each transaction.
