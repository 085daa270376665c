# History lacked the edits on the board where a task was created and moved in one transaction

**Found by** an independent model tester of the clients.

**How it showed.** Another device had created the same id on that board, and edited it. The task showed the edit, but its history on the destination did not, and claimed to be complete.

**Cause.** History follows moves back from their arrivals. Such a transaction has a create on the destination instead.

**Fix.** History also reads the board of each task's birth.

**Test.** `history_omits_merged_create_of_moved_task`.

**Cost.** Not measured.
