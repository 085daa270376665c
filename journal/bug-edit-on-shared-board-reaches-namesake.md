# An edit or a delete on a board that had held two tasks of 0.3.0 changed the wrong one

**Found by** the model that fixed the late separations, with random histories of 900 such pairs.

**How it showed.** Two tasks with one id moved concurrently to one board, and one was edited there. After their separation the other had the edit. A delete removed both.

**Cause.** An operation on a task without a birth names only its id and its board. The archive gave it to the task that keeps the old key.

**Fix.** The archive walks the dependencies of such an operation, and excludes each task whose arrival its author had not seen. It reads at most 131,072 entries for one task.

Two runs of 300 pairs had 46 faults on 6bc7f62, and 8 with these fixes. [One rule](bug-namesakes-exchange-operations.md) has since replaced them.

**Test.** `edit_on_shared_board_reaches_namesake`, and `an_operation_on_the_board_of_the_merge_changes_the_task_that_its_author_saw`.

**Cost.** Not measured.
