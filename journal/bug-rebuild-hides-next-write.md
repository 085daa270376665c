# The first write after a rebuild was acknowledged but not shown

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A store in memory moved back to the disk. The next draw was durable, but reads had the old count and its id gave 404, until the next commit.

**Cause.** A flush publishes if the commit count has changed, and the last published count was that of the old store.

**Fix.** Every rebuild of a running node takes the count of the new store.

**Test.** `rebuild_hides_next_write`.

**Cost.** None.
