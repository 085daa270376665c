# A rename lists the unused board of a repeated creation again

**Found by** a tester, on real nodes.

**Showed as** an empty board with the old name, on every device.

**Cause.** `View::list_boards` omitted a duplicate only while the present names were equal.

**Fix.** A repeated creation [returns the same board](retried-board-creation.md).

**Test.** `answers/rename_lists_duplicate_board_again`.

**Cost.** That of the derived ids.
