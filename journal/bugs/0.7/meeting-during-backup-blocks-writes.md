# A meeting during a backup left a tablet unable to write

**Found by** a tester, on real nodes.

**Showed as** `storage_full` for each commit after the backup, also after a restart, with 109 MiB of write-ahead log on a disk of 200 MiB.

**Cause.** A backup blocks checkpoints. The write-ahead log then took the space that the database needed for the same pages. Only a disk that was already full set that space aside, and only for one commit.

**Fix.** If the uncopied growth of the database exceeds the reserve, a commit succeeds only if that growth still fits beside it. Relay data then fails first, and local writes get the reserve.

**Left.** With 128 MiB more than that free, nothing is allocated, so a user's quota is not noticed.

**Test.** `progress/meeting_during_backup_blocks_writes`.

**Cost.** One `fstat` for each commit. During a backup, a meeting can end on a disk that is only half full.
