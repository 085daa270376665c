# Open: the successor of a task of 0.3.0 deletes its merged namesake

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks with one id moved concurrently to one board, and a later, concurrent move took one to the board that the other had left. The other was then on no board. In random histories 5 of 1,000 such pairs lose a task.

**Cause.** From reading, not traced: the succession's delete of the old key reaches the merged slot, so `build_late_separation` finds no copy.

**Fix.** None has been tried.

**Test.** `successor_deletes_merged_namesake`, an expected failure.

**Cost.** None.
