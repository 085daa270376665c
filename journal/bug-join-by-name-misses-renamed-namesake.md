# A join by name chose a closed board, although its replacement had taken the name

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that does not relay knew "Division A" and "Division A draft". The first was closed, and the second renamed. `sync --join "Division A"` joined only the closed board, and reported success.

**Cause.** A session brings the names of unknown and of joined boards, but no rename of another known board.

**Fix.** If a joined board is closed, further sessions ask for all of the peer's names, and a name that several boards have is refused. One of two open boards with the name can still be joined without an error: [to check every join](bug-join-by-name-check-undoes-join.md) refused correct ones.

**Test.** `join_by_name_misses_renamed_namesake`. `join_by_name_misses_open_namesake` is expected to fail.

**Cost.** Two more sessions and the peer's names for each such join. Not measured.
