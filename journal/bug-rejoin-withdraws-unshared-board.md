# A first fix of joins after a rebuild withdrew a board that the tablet showed

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** A rebuilt tablet met a holder of its crew's board. A current board that it had created became `joining` until it met an archive.
- **Cause.** The fix gave up the created boards to raise the visible cut, also above the cut of their only holders.
- **Fix.** That fix is undone, since a rebuilt tablet cannot tell who else has such a board. [Its bug](bug-rejoin-blocked-by-created-board.md)
  has another fix.
- **Test.** `a_restored_board_stays_active_while_a_join_waits`, and the regression case `rejoin_withdraws_unshared_board`.
- **Cost.** None.
