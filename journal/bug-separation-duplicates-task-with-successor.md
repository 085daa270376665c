# A separated task of 0.3.0 showed twice after a concurrent succession

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** An archive returned a task to its board, while a tablet gave it a successor on another.

**Cause.** The two get different births.

**Fix.** The archive deletes the separated task, unless a client has changed it since. Then both stay.

**Test.** `separation_duplicates_task_with_successor`.

**Cost.** Not measured.
