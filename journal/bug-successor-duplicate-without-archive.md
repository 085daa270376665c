# Without an archive, a task of 0.3.0 still stayed on two boards

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** As [with one](bug-successor-duplicates-task.md).

**Cause.** Only an archive searched its log.

**Fix.** A tablet that knows of no archive does so too, since it holds the whole causal past of its boards.

**Test.** `upgraded_task_duplicated_without_archive`.

**Cost.** Not measured.
