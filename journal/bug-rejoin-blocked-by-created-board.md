# K59: after a rebuild, a board that the tablet had created blocked the join of its crew's board

- **Found by** an independent model tester of storage.
- **Symptom.** The crew's board was still `joining` after eight complete meetings with a holder.
- **Cause.** The created board restarts at the empty cut. Once history has expired, only a snapshot of it can take the tablet to the
  holder's cut, and the holder has none.
- **Attempt, undone.** The restored boards became `joining` in place of the crew's board. That withdrew boards which were current
  ([the regression](bug-rejoin-withdraws-unshared-board.md)), so this bug is **open**.
- **Test.** The regression cases `rejoin_blocked_by_created_board` and `rejoin_blocked_by_written_board`, as expected failures.

Showing both is not possible once the created board has been shared. The expired history may have a transaction on both boards, and neither
device can tell, so the tablet could show half of it. The join waits for an archive or a holder of both, as on any stale tablet. Leaving the
created boards ends that wait. A board that was never shared could stay active, but that needs a durable record before its name is first
sent, which has not been tried.
An independent tester confirmed the argument for a shared board only.
