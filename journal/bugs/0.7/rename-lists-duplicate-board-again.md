# A rename lists the unused board of a repeated creation again

**Found by** a tester, on real nodes.

**Showed as** an empty board with the old name, on every device.

**Cause.** `View::list_boards` omits a duplicate only while the present names are equal.

**Fix.** Open, and not attempted. The names of the creations could be compared when the notice is issued.

**Test.** `answers/rename_lists_duplicate_board_again`, an expected failure.

**Cost.** None.
