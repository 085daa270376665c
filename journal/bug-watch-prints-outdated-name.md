# `watch` printed a board's earlier name

**Found by** an independent model tester of the clients.

**How it showed.** After two renames it reported an edit under the name of another board.

**Cause.** It kept the names from its start.

**Fix.** It reads the names for each event.

**Test.** `watch_prints_outdated_board_name`.

**Cost.** Not measured.
