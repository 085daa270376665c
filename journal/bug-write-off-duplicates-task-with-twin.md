# Open: a write-off leaves a task of 0.3.0 on two boards if it has a twin

**Found by** the model that fixed the write-offs.

**How it showed.** One transaction of 0.3.0 had created an id on two boards. After the write-off of a move that another followed, that task was on its first board and on its last.

**Cause.** The written-off move was the only link between the copies. An archive links them by the stamp of their create, which both tasks share.

**Fix.** If the values of the later move fit only one of the creates, the archive links that task.

**Left.** No fix exists for equal values. Take two histories in which the lost move took the task from the first board, or from the second. The surviving entries are equal, but the copy to remove differs, and a wrong choice destroys a task.

**Test.** `write_off_duplicates_task_with_different_twin`. `write_off_duplicates_task_with_twin` is an expected failure.

**Cost.** None.
