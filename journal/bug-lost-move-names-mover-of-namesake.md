# A lost move's cause was the move of another task with its id

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** Two tasks with one id arrived on one board in one second, and one of the moves lost. The conflict named the author of the other.

**Cause.** A move was looked up by id, destination and stamp.

**Fix.** The birth must match too, unless the task is from before release 0.4.

**Test.** `lost_move_names_mover_of_namesake`.

**Cost.** None.
