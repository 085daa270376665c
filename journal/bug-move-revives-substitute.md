# A move brought back the substitutes for reissued values

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** After a write-off and its reissue, a tablet that still showed the substitutes moved the task, and the reissued values were gone everywhere.

**Cause.** A substitute has the stamp of the lost value, and of equal stamps the one that moved last wins. The archive compared them only when the reissue arrived.

**Fix.** A task with a substitute gets a tombstone with a reserved name, which travels with it. An archive compares each change of such a task with its log.

**Test.** `move_revives_substitute_after_reissue`.

**Cost.** The archive reads its log, in bounded steps, after each start and each change of such a task. Not measured.
