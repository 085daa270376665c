# An interrupted join leaves a board that was closed before it

**Open.** Found by an independent tester, on real nodes. It is what the [earlier fix](default-join-leaves-closed-board.md) leaves.

**How it shows.** A joining tablet's meeting with an archive ends inside the snapshot. A holder then serves an open copy. When the older closing arrives, the tablet leaves the board.

**Cause.** `date_joins` delivers `JoinsConfirmed` at the header of the archive's snapshots. That drops `KeepRule::JoinedAt`, although the snapshot is never installed.

**Not fixed.** No code was tried. The join could be confirmed when that snapshot is installed. `JoinsDated` alone would leave later closings to the clocks if the meeting ends right after the snapshot.

**Test.** `progress/interrupted_join_leaves_board_closed_earlier`, an expected failure.
