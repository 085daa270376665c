# One destroyed entry on an archive kept unrelated tasks pending for good

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A byte of a retired tablet's transaction was damaged on the only archive. After an unrelated write-off, a task never got its earlier value back. Nothing was listed as missing.

**Cause.** A restoration waited until the log had every visible entry.

**Fix.** It also proceeds if the log has as many operations on the task's id as its slots have applied. Tasks from before release 0.4, acceptances and the items of the destroyed entry still wait for the whole log.

**Open.** The destroyed entry may have set the field, so the archive cannot tell its earlier value. No fix was tried.

**Test.** `damaged_run_keeps_task_pending`. `destroyed_entry_keeps_its_task_pending` is an expected failure.

**Cost.** On an archive with such a gap, one look-up on each board for each restored slot. Not measured.
