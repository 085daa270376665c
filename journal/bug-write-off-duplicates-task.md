# K18: the write-off of a move left its task on two boards

**Found by** an independent model tester of new simulator seeds.

**How it showed.** A move from X to Y was written off after the task had gone on to Z. The archive showed it on X and on Z. A later delete likewise left it on X.

**Cause.** No location key led from X to the other slots, and repairs follow only keys.

**Fix.** After a write-off, an archive checks that the keys lead from the board of each task's create to its shown or deleted slot, and otherwise writes that key. The ordinary repair then joins them.

**Test.** `write_off_of_move_duplicates_task`, and `a_move_or_a_delete_that_follows_a_written_off_move_removes_the_task_from_its_first_board`.

**Cost.** Not measured.
