# A task of 0.3.0 that had returned to its board was lost to the succession of its namesake

**Found by** an independent tester of the separations. 0.4.0 has it too.

**How it showed.** Of two tasks with one id, the first moved away and back, and concurrently to a third board. The second moved to that third board, and concurrently to the board of the first. Only the second remained.

**Cause.** The second task got a successor. The delete of that succession won in all slots that the third board linked. A late separation restored a task only if its last board had a positive `task_balance`, and two concurrent departures had cancelled the create and the return.

**Fix.** If the winning key is the delete of a succession whose task the log identifies, the balance of the last board is not consulted.

Random histories of such pairs still lost tasks, so [one rule](bug-namesakes-exchange-operations.md) has replaced this one.

**Test.** `returned_task_is_lost_to_namesake`, and `a_returned_task_outlives_the_succession_of_its_namesake`.

In 84 runs of the tester's fuzzers with 400 ids each, this fix and [another](bug-two-archives-replace-task-with-namesake.md) lowered the ids with a lost task from 182 to 175. The two new duplicates also show without them, when those runs are repeated.

**Cost.** Not measured.
