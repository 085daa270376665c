# A task that 0.4.0 had destroyed did not return in a mixed fleet

**Found by** an independent model tester of the fixes to items, before they were released, and by a random history of the fix's author.

**How it showed.** An upgraded tablet had repaired the conflict while the old archive expired the task again.

**Cause.** The second expiry replaced the mark by which the archive recognized the task.

**Fix.** A superseded move just below the delete also makes the archive consult its log.

**Test.** `destroyed_task_stays_lost_in_mixed_fleet`.

**Cost.** Not measured.
