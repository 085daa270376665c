# A lost move had no cause if its transaction had also created the task

**Found by** an independent model tester of the clients.

**How it showed.** The archive listed the move without its author and its draw.

**Cause.** Such a transaction has a create on the destination. The search matched only the halves of moves, in the log and in the index.

**Fix.** A create with the key's board and stamp is a cause too, and gives the title.

**Test.** `lost_move_of_new_task_has_no_cause`.

**Cost.** An archive also reads the later edits of the task on that board. Not measured.
