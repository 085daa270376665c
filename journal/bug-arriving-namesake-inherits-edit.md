# An edit of a task of 0.3.0 also shows on its namesake from the same transaction

**Open.** Found by an independent tester of the separations. 6bc7f62 passes the case, so it is a regression of the later separations. It was not bisected. 0.4.0 has the wrong value, and loses a task too.

**How it shows.** One transaction of 0.3.0 created an id on two boards. The first task is edited, and a losing move of each task goes to one board. The winning move of the second gives it a successor. Both tasks then have the edit.

**Cause.** With equal create stamps, an ordinary repair takes both for one task, and carries the edit to the slot of the second. `encode_late_edits` copies it to the successor. The late separation runs afterwards. It gives the first task its edit, but corrects only a slot with the old key, and no successor.

**Attempt.** The [rule that keeps corrections off a successor](bug-two-archives-replace-task-with-namesake.md) does not fix it: the edit is copied before any slot has a separation mark. Only the log tells whose edit it is.
A fix has to correct the successor's values from the log. That was not built: it adds a second writer of those values, and two such writers have undone each other without end before.

**Test.** `arriving_namesake_inherits_edit`, an expected failure.
