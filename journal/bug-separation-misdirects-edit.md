# A separated task's edit went to the other task

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Each of two merged tasks had an edit that was concurrent with its move. One was lost, and the other was on the wrong task.

**Cause.** The separation read only the payloads of the moves.

**Fix.** It attributes each `set` to the tasks that had reached its board, and gives each task its own latest values. It repeats that at each change while the merged slot has its task.

**Test.** `separation_gives_edit_to_other_task`.

**Cost.** Not measured.
