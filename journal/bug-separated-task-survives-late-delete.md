# A separated task of 0.3.0 came back after its delete

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** A late move made the archive give the kept task a birth too. A tablet then deleted that task under its old key, and it stayed.

**Cause.** The archive passed a delete on only from a board that had held one task.

**Fix.** If all tasks of that board are separated, the delete goes to the one that had the key last.

**Test.** `separated_task_survives_late_delete`.

**Cost.** Not measured.
