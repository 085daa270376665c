# A node did not start without a free inode

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After a clean stop, each start failed with "unable to open database file".

**Cause.** SQLite deletes the write-ahead log and its index at a stop, and could not create them again.

**Fix.** `store/spare` keeps an inode for the log, and the index is then kept in memory.

**Test.** `no_start_without_free_inodes`.

**Cost.** One empty file.
