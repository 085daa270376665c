# Open: a write-off doubles a task of 0.3.0 on the board of a namesake

**Found by** an independent model tester of the fixes of items.

**How it showed.** A move was written off without a reissue, after its task had moved on to the board on which another task with its id was created. It stayed on two boards. 0.4.0 fails the case too.

**Cause.** Not established.

**Fix.** None, and no code was tried.

**Test.** `write_off_doubles_task_on_board_of_namesake`, an expected failure.

**Cost.** None.
