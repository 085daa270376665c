# K59: after a rebuild, a board that the tablet had created blocked the join of its crew's board

**Found by** an independent model tester of storage.

**How it showed.** The crew's board was still `joining` after eight complete meetings with a holder.

**Cause.** The created board restarts at the empty cut. Once history has expired, only a snapshot of it could take the tablet to the holder's cut, and the holder has none.

**Fix.** A rebuild now [keeps the boards](bug-rebuild-discards-intact-boards.md) from their second copy. If that is lost too, the holder [knows from an archive](bug-new-board-blocks-catch-up.md) that no other device has written on the created board, and brings it to its own cut without history.
If another device has written on it, the expired history may have a transaction on both boards, so the join waits for an archive or a holder of both. An earlier fix [was undone](bug-rejoin-withdraws-unshared-board.md).

**Test.** `rejoin_blocked_by_created_board`, `rejoin_blocked_by_written_board`, and without the second copy `a_restored_board_stays_active_while_a_join_waits`.

**Cost.** That of those two fixes.
