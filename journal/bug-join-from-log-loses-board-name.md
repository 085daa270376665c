# A board that was joined from the log had no name

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** With `"relay":false` and no archive, the name was still null after three meetings with the board's creator.

**Cause.** Without relaying, only a snapshot brought a name, and a join from the log takes none.

**Fix.** Every meeting asks for the missing names of the active boards.

**Test.** `join_from_log_loses_board_name`.

**Cost.** One request per meeting while such a name is missing.
