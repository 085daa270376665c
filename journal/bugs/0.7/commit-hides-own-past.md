# After the loss of two files, a commit was shown without its device's earlier ones

**Found by** the list of known limits of 0.6.0.

**Showed as** the count 39 after draws of 3, 10 and 1 from 40, on a tablet that had lost its database and its board mirror.

**Cause.** A board that the tablet had created restarted empty, and was writable although an own transaction on it was held back for its lost past.

**Fix.** Such a board stays `joining`, like the tablet's other boards, until a meeting has returned that past or a snapshot. [One variant remains](../../decisions/recovery-limits.md).

**Test.** `safety/commit_after_loss_of_board_mirror_hides_own_past`.

**Cost.** That board can be neither read nor written until then. If the past is destroyed, it can need a write-off.
