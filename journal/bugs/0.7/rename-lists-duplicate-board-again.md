# A rename lists the unused board of a repeated creation again

**Found by** a tester, on real nodes.

**Showed as** an empty board with the old name, on every device.

**Cause.** `View::list_boards` omitted a duplicate only while the present names were equal.

**Fix.** It compares the first names.

**Test.** `answers/rename_lists_duplicate_board_again`, and `a_rename_lists_no_unused_duplicate`.

**Cost.** None.
