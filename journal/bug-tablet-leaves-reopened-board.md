# K39: a tablet left a board that was open again, or that it had joined when closed

**Found by** independent model testers of the clients, storage and field use.

**How it showed.** A catch-up or a rebuild that passed a closing and a reopening left the board. So did a join of a closed board that first installed an outdated, open copy.

**Cause.** The tablet left at any flush, on an intermediate state, and took every change from open to closed for a closing after its join.

**Fix.** It leaves only while no download is open, it shows all archived entries, and no reopening is held back. After a join, a closing counts only if it is the tablet's own, if the tablet has since been current with an archive or a gateway, or if its stamp is in a later second than the join. Where the clocks mislead, the tablet keeps a closed board or leaves one, and loses no edit.

**Test.** `catch_up_leaves_reopened_board`, `reopened_board_left_after_rebuild`, `rejoined_closed_board_is_left`, `closed_board_rejoined_after_rebuild`, `joined_closed_board_is_left`.

**Cost.** A tablet that is behind keeps a closed board until it has caught up.

**Left.** `fast_clock_keeps_closed_board` is expected to fail. The join and the closing are concurrent: no message links them. A tablet that is an hour fast and joins a minute before the closing has the same state and gets the same messages as a right one that joins 59 minutes after it, apart from later readings of its clock, which can have been set meanwhile. The first must leave and the second must stay, so no rule is right for both.
