# Without an archive, a write-off could leave no source of snapshots

**Found by** an independent model tester of the operator's tools.

**How it showed.** The only holder had shown the lost transaction. It waited for snapshots for good, and served none to a newcomer.

**Cause.** Only an archive rebuilt its boards from its log.

**Fix.** A tablet that knows of no archive does so too, once it holds every visible entry.

**Test.** `write_off_leaves_no_snapshot_source`.

**Cost.** Not measured.
