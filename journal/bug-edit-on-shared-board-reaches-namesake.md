# Open: an edit on a board that has held two tasks of 0.3.0 can change the wrong one

**Found by** the model that fixed the late separations, with random histories of 900 such pairs.

**How it showed.** Two tasks with one id moved concurrently to one board, and one was edited there. After their separation the other had the edit. In those histories 10 pairs had such a value, 4 a task on a wrong board, 3 a task that a delete of its namesake may have removed, and 1 a task twice.

**Cause.** An operation on a task without a birth names only its id and its board. The archive gives it to the task that keeps the old key.

**Fix.** None. Choosing the task whose latest move leads to that board was considered: it would take a plain edit from the kept task whenever that moves on concurrently. The causal past of the edit decides the cases in which its author had seen only one arrival; that has not been built.

**Test.** `edit_on_shared_board_reaches_namesake`, an expected failure.

**Cost.** None.
