# A restricted board without its name is used as an ordinary one

**Found by** an independent tester, on real nodes.

**How it showed.** An archive without the grant got a board's entries before its name, showed the board, and stored a plain value on it. A new member that had joined a board by id sent an alert to it
in plain text, which devices without the grant listed.

**Cause.** Only the first name or a value told that a board is restricted. Without both, only a device with some grant was refused writes, and none was refused reads.

**Fix.** The id of a restricted board has a marker, so every device knows it as soon as it knows the board. Such a board is `joining` and takes no alert until its name or a value
tells its group. A member can now also write on an ordinary board whose name has not arrived. See [the decision](../../decisions/restricted-board-marker.md).

**Test.** `safety/unnamed_restricted_board_is_open_without_grant` and `safety/alert_to_restricted_board_is_plain_text`.

**Cost.** The id of a restricted board has 24 random bits instead of 40. A member waits for the name of a restricted board that has no value. Time was not measured.
