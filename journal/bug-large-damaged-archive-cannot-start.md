# A damaged archive above 1 GiB did not start without room for a second store

**Found by** the fix that [builds the store in memory](bug-rebuild-needs-free-space.md), which left it.

**How it showed.** By the code, each start failed with a full disk until space was added.

**Cause.** SQLite's `memdb` VFS limits a database to 1 GiB.

**Fix.** The store is a shared-cache database in memory. Its limit is half of the memory that Linux reports as available, and at least 1 GiB. A store that fits neither there nor on the disk still needs space.

**Test.** `a_database_in_memory_can_exceed_one_gibibyte`. In one run on a real node, an archive of 1.18 GB started in 5.4 s, served a join, and moved to the disk once that had space.

**Cost.** That node's memory peaked at 2.5 GB. The readers of such a store share one lock.
