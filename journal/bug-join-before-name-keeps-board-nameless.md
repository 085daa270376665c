# A board that was joined before the archive had its name stayed nameless

**Found by** an independent model tester of the fixes of joins.

**How it showed.** With `"relay":false` the name was null after four further meetings with the archive and the creator.

**Cause.** Without relaying, only a snapshot brought a name, and the archive had the board's entries first.

**Fix.** Every meeting [asks for the missing names](bug-join-from-log-loses-board-name.md) of the active boards.

**Test.** `join_before_name_keeps_board_nameless`.

**Cost.** One request per meeting while such a name is missing.
