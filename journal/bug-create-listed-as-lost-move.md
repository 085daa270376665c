# A concurrent create was listed as a lost move

**Found by** an independent model tester of the clients.

**How it showed.** Two devices created one id on a board. The first moved the task once before the second create and once after it. The conflict named a move to that board, which nobody had made.

**Cause.** `find_lost_arrival` marked the key of any board that still showed the task.

**Fix.** It skips the key on the task's birth board that has the stamp of its create.

**Test.** `create_listed_as_lost_move`.

**Cost.** None.
