# One damaged old entry makes every later backup fail

**Found by** an independent model tester of the operator's tools.

**Showed as** five daily backups that failed, across meetings, restarts and compactions.

**Cause.** The backup finds the damage in its copy, and the node repairs data only when it reads it.

**Fix.** A backup that finds damage leaves the empty file `suspected-damage`. The node's next maintenance removes it, verifies the whole store, and recovers from all that it finds. The file is empty, so it fits on a full disk,
and the node need not be able to read it. A backup by a user who cannot write to the data directory still tells the node nothing.

**Test.** `progress/damaged_history_blocks_every_backup`.

**Cost.** Commits wait for one read of the database after such a backup. Not measured.
