# Open: without an archive, partial holders lose, double or misplace a task of 0.3.0

**Found by** an independent tester of the fixes of items.

**How it showed.** Two tasks with one id had three to five partly concurrent moves, and no tablet stored all their last boards. A late archive corrected the result.

**Cause.** A tablet separates tasks only if it stores the last board of each, and every board of a separated one. A separation on part of the history therefore stays when another concurrent move arrives.

**Left.** Letting [partial holders separate](bug-upgraded-tasks-merge-or-lose-moves.md) fixed only the simpler histories. These fail with and without it.

**Test.** `partial_holders_replace_task_with_twin`, `partial_separation_doubles_task` and `partial_separation_ignores_later_move` are expected failures.

**Cost.** None.
