# A commit after the loss of two files hid a received write

**Found by** the review of 0.6.0.

**Showed as** a count of 39 after draws of 3 and 1 from 40. The tablet had lost its database and its board mirror, and then committed on a board that it had created.

**Cause.** A recovery shows a created board from the log. The next commit follows the tablet's earlier ones, whose lost past had another device's draw on that board. No file said so.

**Fix.** The state and the mirror list the created boards that may have shown another device's write: by a step, a state transfer or a snapshot, or at any time before the upgrade. While an own transaction is held back, those stay `joining`.

**Left.** Boards that stay active at an older state had [the same gap](commit-after-damaged-log-hides-past.md).

**Test.** `safety/commit_after_loss_of_board_mirror_hides_received_past`.

**Cost.** One mirror record for each such board. After the loss of both files, it refuses writes until a meeting with a holder.
