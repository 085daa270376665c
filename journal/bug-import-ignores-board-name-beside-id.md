# An import ignored a board name that differed from that of the row's `board_id`

**Found by** an independent model tester of the clients.

**How it showed.** A copied row of an export named Division B, and its task was created on Division A without a warning.

**Cause.** A known id was used without a comparison of the names.

**Fix.** A warning names the board that the id selects. The id still decides: an export, a rename and a new board with the old name give the same file and the same boards, and there the id is right.

**Test.** `import_ignores_board_name_beside_id` and `a_board_id_overrides_another_name_with_a_warning`.

**Cost.** An export from before a rename gives the warning too.
