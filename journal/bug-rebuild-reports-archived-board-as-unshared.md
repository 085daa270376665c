# After a rebuild, status counted an archived board as known to no peer

**Found by** an independent model tester of the operator's tools.

**How it showed.** `unshared_board_count` was 1, although the board's transaction was `archived`.

**Cause.** The board mirror lacked that set, so a rebuild assumed every active board that the tablet had created.

**Fix.** The board mirror has the set.

**Test.** `rebuild_reports_archived_board_as_unshared`.

**Cost.** One short update when a peer confirms a new board's name. Not measured.
