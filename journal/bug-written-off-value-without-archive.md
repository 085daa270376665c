# Without an archive, a task that needed a written-off value stayed pending

**Found by** the fix of [hidden edits](bug-write-off-without-archive-hides-edits.md), which left it.

**How it showed.** A transaction set a field and moved the task, a repair named that value, and the transaction was written off. The task was pending until a user set the field.

**Cause.** Only an archive wrote the field's earlier value in place of the lost one.

**Fix.** A tablet that knows of no archive writes that substitute too, if it stores every board that the task has been on. It then compares each change of the task with its log, so a late edit replaces the substitute.

**Left.** The task stays pending if no tablet stores all those boards, since any of them may still have the value, or if it has no birth.

**Test.** `written_off_value_without_archive` and `late_edit_replaces_substitute_of_tablet`. `upgraded_task_waits_for_written_off_value` is an expected failure.

**Cost.** Not measured.
