# An edit of a merged task loses to its causal past

**Found by** an independent review of 0.6.0, by reading the code.

**How it showed.** Two tablets create one id on one board, and one moves it in the transaction of its create. An edit on the destination, from a clock that is
5 minutes slow, lost on all devices to an edit on the source that it followed.

**Cause.** A commit read the bound on a task's stamps on other boards only if a location key had another stamp than the create. This slot's only key has that stamp.

**Fix.** A task has also moved if its birth or any key names another board, or if its slot has a lost move.

**Test.** `safety/edit_of_merged_task_loses_to_its_past`.

**Cost.** None with right clocks, where no bound is read. Not measured.
