# A meeting with a full tablet hung if the peer asked for its new board

**Found by** an independent model tester of the operator's tools.

**How it showed.** The meeting was still open after 100 s, and the mate could not join the board.

**Cause.** The fix of K36 made a response wait until the replica had flushed the end of the board's private state. A full disk refused that flush.

**Fix.** All clones of the state share the set of private boards, and a session removes a board from it directly before it answers.

**Test.** `full_tablet_with_new_board_hangs_meeting`.

**Cost.** None.
