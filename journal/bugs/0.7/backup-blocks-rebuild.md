# A node exited if it found damage during a backup

**Found by** a tester, on real nodes.

**Showed as** an exit with "database is locked", also at each start until the backup had ended.

**Cause.** The connection to `salvage/` kept the index of the write-ahead log in memory through the VFS `unix-excl`, which takes an exclusive lock. The backup's read transaction holds a shared one.

**Fix.** That connection takes no lock. Neither it nor a backup writes the database, and the directory's lock keeps other nodes out. The backup verifies its copy as before.

**Test.** `progress/backup_blocks_rebuild`.

**Cost.** None.
