# One damaged old entry makes every later backup fail

**Open.** Found by an independent model tester of the operator's tools.

**How it showed.** Five daily backups failed, across meetings, restarts and compactions.

**Cause.** The backup finds the damage in its copy, and the node repairs an entry only when it reads it.

**Not fixed.** No code was tried. The node needs a way to verify its whole log, such as in `compact`.

**Test.** `progress/damaged_history_blocks_every_backup`, an expected failure.
