# K59: after a rebuild, a board that the tablet had created blocked the join of its crew's board

- **Found by** an independent model tester of storage.
- **Symptom.** The crew's board was still `joining` after eight complete meetings with a holder.
- **Cause.** The created board restarts at the empty cut. Once history has expired, only a snapshot of it can take the tablet to the
  holder's cut, and the holder has none.
- **Fix.** If a peer has expired that history and has sent snapshots of the joining boards, `rejoin_restored_boards` makes the restored
  boards `joining` in their place. It does so only before the first commit since the rebuild, and if no fewer boards then show items.
- **Test.** `a_restored_board_yields_to_a_join_unless_it_has_been_written`, and the regression case `rejoin_blocked_by_created_board`.
- **Cost.** The restored boards, which showed an outdated state, are unavailable until the tablet meets one of their holders or an
  archive.

Showing both is not possible. The expired history may have a transaction on both boards, and neither device can tell, so the tablet could show half of it.
If the restored boards have been written since, or are more, they stay and the join waits, as on any stale tablet. Leaving them ends that wait.

The regression case `rejoin_blocked_by_written_board` shows what remains open, as an expected failure.
