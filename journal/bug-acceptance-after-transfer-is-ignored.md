# An acceptance of an edit after a closing did not count on the archive

**Found by** an independent model tester of the core.

**How it showed.** A task had left a closed board. A tablet got its moves in a state transfer and accepted the conflict, which the archive kept listing.

**Cause.** The acceptance named the stamp of the task's arrival on that board. A transfer or a repair can remove that key on one device and not on another.

**Fix.** The acceptance of a departure names the slot's winning key, which is never lower. A device without the arrival's key still takes a second departure of that task for accepted.

**Test.** `acceptance_after_transfer_is_ignored`, and a test in `tests/meetings/acceptances.rs`.

**Cost.** None.
