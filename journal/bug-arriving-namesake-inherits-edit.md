# An edit of a task of 0.3.0 also showed on its namesake from the same transaction

**Found by** an independent tester of the separations. 6bc7f62 passes the case, so it was a regression of the later separations. 0.4.0 has the wrong value, and loses a task too.

**How it showed.** One transaction of 0.3.0 created an id on two boards. The first task was edited, and a losing move of each task went to one board. The winning move of the second gave it a successor. Both tasks then had the edit.

**Cause.** With equal create stamps, ordinary repairs take both for one task, and copy the edit to the successor. A separation corrected only the old key.

**Fix.** [One rule](bug-namesakes-exchange-operations.md) corrects the values of every copy from the log.

**Test.** `arriving_namesake_inherits_edit`.

**Cost.** Not measured.
