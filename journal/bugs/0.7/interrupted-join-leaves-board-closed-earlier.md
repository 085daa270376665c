# An interrupted join leaves a board that was closed before it

**Found by** an independent tester, on real nodes. It is what the [earlier fix](default-join-leaves-closed-board.md) leaves.

**How it showed.** A joining tablet's meeting with an archive ends inside the snapshot. A holder then serves an open copy. When the older closing arrives, the tablet leaves the board.

**Cause.** `date_joins` delivers `JoinsConfirmed` at the header of the archive's snapshots. That drops `KeepRule::JoinedAt`, although the snapshot is never installed.

**Fix.** The header only dates the join. `JoinsConfirmed` is delivered with the last piece of a board's snapshot, if no earlier piece of that board was staged.
A second tester then cut the meeting inside the next board's snapshot, so that the complete one was never installed. The confirmation now also records the closing that the snapshot's label has brought.

**Test.** `progress/interrupted_join_leaves_board_closed_earlier` and `progress/interrupted_joins_leave_board_closed_earlier`.
