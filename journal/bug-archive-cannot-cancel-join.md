# An archive could not cancel a mistyped join

**Found by** an independent model tester of the clients.

**How it showed.** Its status and every meeting reported an open join for good.

**Cause.** An archive recorded a join of an unknown board, and refused every leave.

**Fix.** It accepts the leave of a board that is still joining.

**Test.** `archive_cannot_cancel_join`.

**Cost.** None.
