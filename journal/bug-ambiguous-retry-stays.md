# Open: a retry stays after a slow clock, on another item, or on a namesake of 0.3.0

**Found by** a fixer of retries, in the [conditions for undoing one](bug-retry-beats-unseen-edits.md).

**How it showed.** A restored tablet repeated a `set` while it did not show the first commit. The retry overwrote for good:

1. the tablet's own later edit, after a first commit from a slow clock;
2. a task that a crew mate had created under that id, concurrently with the first commit;
3. a crew mate's later edit of a task of 0.3.0, whose namesake had moved.

**Cause.** In 1 and 2, neither copy follows the other, so only the clock says which is the retry. If the other is, a write-back would undo a first commit over a write that it follows.
In 3, the log does not say which operations belong to which task.

**Left.** No code was tried. In 2, "replacement, request, restore, retry from a slow clock" leaves the same entries, and the request must win there.

**Test.** `retry_stays_after_slow_clock`, `retry_stays_on_other_item` and `retry_stays_on_upgraded_namesake` are expected failures.
