# A join by name chose a closed board, although its replacement had taken the name

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that does not relay knew "Division A" and "Division A draft". The first was closed, and the second renamed. `sync --join "Division A"` joined only the closed board, and reported success.

**Cause.** A session brings the names of unknown and of joined boards, but no rename of another known board.

**Fix.** If a joined board is closed, further sessions ask for all of the peer's names, and a name that several boards have is refused.

For two open boards, [further sessions after every join](bug-join-by-name-check-undoes-join.md) refused correct joins. So the join's own session asks for the peer's renames, with their stamps. Only a rename that is later than
the tablet's own knowledge, and that gives the name to another board, leads to the comparison. Release 0.4.0 has no such request, and is asked for the names of the boards that it stores.

**Test.** `join_by_name_misses_renamed_namesake`, `join_by_name_misses_open_namesake` and `join_by_name_misses_namesake_at_0_4`.

**Cost.** Each join by name downloads the names of all renamed boards, and from 0.4.0 those of all its boards. A comparison takes two more sessions. Not measured.
