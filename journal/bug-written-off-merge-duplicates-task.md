# The write-off of a move that had merged two tasks of 0.3.0 left the other one doubled

**Found by** an independent tester of the fixes of items.

**How it showed.** Its board showed it with and without a suffix.

**Cause.** Without that move the connected operations had one create, so no separation deleted the old key beside the separated birth.

**Fix.** A separated birth also makes the rule apply.

**Test.** `written_off_merge_duplicates_task`.

**Cost.** Not measured.
