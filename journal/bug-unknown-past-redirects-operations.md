# An edit or a delete of a task of 0.3.0 went to its namesake after a long log or a write-off

**Found by** an independent tester of the fixes of items.

**How it showed.** After 5,000 unrelated transactions, the archive moved the 27th and later edits of a task to its namesake. After a write-off, a delete removed the namesake.

**Cause.** All operations on an id shared one limit for the walks of their causal pasts, and each walked the same entries. A walk also ended at a placeholder. An unknown past then counted as every lower stamp, and the separation enforced that guess.

**Fix.** An operation inherits the past of one that it follows. A walk passes a placeholder by its predecessor and the dependencies of its reissue. If a past is still unknown and several tasks have reached the slot, nothing is separated.

**Left.** Beyond 131,072 walked entries, such tasks stay as ordinary repairs leave them. The log does not say whether another device saw a written-off entry or only its placeholder. It counts as unseen unless the slot would be empty, or a [delete states more slices](bug-reissued-move-deletes-twin.md).
So an operation on a board with two arrivals, one of them written off, can still reach the wrong task. Preferring the reissued arrival was built, changed none of these, and was removed.
With the fix of [twins' values](bug-write-off-restores-values-of-twin.md), 16 random runs with a write-off and 150 ids each had 12 faults, and 49 before. In one of those histories the fault is new.

**Test.** `long_log_sends_edits_to_namesake`, `unrelated_write_off_deletes_namesake`, `reissued_move_is_deleted_as_namesake` and `write_off_sends_edit_to_namesake`.

**Cost.** Not measured.
