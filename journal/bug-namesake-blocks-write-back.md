# A retry stayed because of a task with the same id on another board

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet repeated a `create` on one board and a `set` of a task with that id on another. The `set` overwrote a later edit for good.

**Cause.** A retried create [stays](bug-write-back-deletes-live-item.md), with the other retries on its items. The archive compared tasks by their ids alone.

**Fix.** It also compares the boards on which they were created.

**Test.** `namesake_blocks_write_back`.

**Cost.** Not measured.
