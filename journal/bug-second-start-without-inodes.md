# Without free inodes, a node started only once

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** The second start failed if another program had taken the inode that the stop freed.

**Cause.** The [first start](bug-no-start-without-free-inodes.md) used the inode of `store/spare`, and nothing created that file again.

**Fix.** A stop creates it directly after SQLite has deleted the write-ahead log. Another program can still take the inode between the two.

**Test.** `second_start_without_inodes`.

**Cost.** Not measured.
