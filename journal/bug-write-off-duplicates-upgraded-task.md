# The write-off of a move left a task of 0.3.0 on two boards

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** As for [a task with a birth](bug-write-off-duplicates-task.md). A written-off `set` of such a task also removed the field, although the create had a value.

**Cause.** The archive looked for a slot without a create stamp, which an ordinary repair had filled in.

**Fix.** It looks for more departures than arrivals, and links the slots if its log has one board with that create. If the id has only one create, a substitute is the earlier value, as for other tasks.

**Test.** `write_off_duplicates_upgraded_task`.

**Cost.** Not measured.
