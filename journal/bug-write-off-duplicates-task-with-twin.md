# Open: a write-off leaves a task of 0.3.0 on two boards if it has a twin

**Found by** the model that fixed the write-offs.

**How it showed.** One transaction of 0.3.0 had created an id on two boards. After the write-off of a move that another followed, that task was on its first board and on its last.

**Cause.** The written-off move was the only link between the copies. An archive links them by the stamp of their create, which both tasks share.

**Fix.** None. With equal values, the archive's log is the same whichever of the two was moved, and a wrong link would remove the other. Telling twins with different values apart has not been tried.

**Test.** `write_off_duplicates_task_with_twin`, an expected failure.

**Cost.** None.
