# A join by name chose a closed board, although its replacement had taken the name

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that does not relay knew "Division A" and "Division A draft". The first was closed, and the second renamed. `sync --join "Division A"` joined only the closed board, and reported success.

**Cause.** A session brings the names of unknown and of joined boards, but no rename of another known board.

**Fix.** After the join, further sessions ask for all of the peer's names, and a name that several boards have is refused. With `"metered":true` they do so only if a joined board is closed. So on such a link, one of two open boards with the name can still be joined without an error.

**Test.** `join_by_name_misses_renamed_namesake`.

**Cost.** Two more sessions and the peer's names for each join by name. Not measured.
