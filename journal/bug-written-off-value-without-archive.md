# Open: without an archive, a task that needs a written-off value stays pending

**Found by** the fix of [hidden edits](bug-write-off-without-archive-hides-edits.md), which left it.

**How it shows.** A transaction set a field and moved the task, a repair named that value, and the transaction was written off. The task is pending until a user sets the field.

**Cause.** Only an archive writes the field's earlier value in place of the lost one.

**Why it stays.** No code was tried. The substitute takes the lost stamp, so it beats every earlier write. A tablet has only the past of its own boards: its substitute could overwrite a later value on another board, and several
tablets could write different ones. That would lose data in place of a pending task. The trigger needs the loss of the author and of every other log with the transaction.

**Test.** `written_off_value_without_archive`, an expected failure.
