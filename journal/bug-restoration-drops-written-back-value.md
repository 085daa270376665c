# A task that returned after an expiry had the value of a retry, not of its write-back

**Found by** an independent model tester of retries, before any release had it.

**How it showed.** A retried `set` and `move` was written back, the task was deleted, and an archive of 0.4.0 expired it. When a late move beat the delete, the task returned with the retry's value.

**Cause.** A [write-back](bug-retry-after-trimmed-return-reverts-edit.md) that returns an item has the form of a repair. The archive's search of its log took its values for substitutes.

**Fix.** The search counts them as originals. It recognizes that repair by its single key, which has the stamp of the operation.

**Test.** `restoration_drops_written_back_value`.

**Cost.** None.
