# K68: a resumed import duplicated supplies on the wrong boards

**Found by** an independent model tester of the clients.

**How it showed.** A file of 600 supplies on boards of one name gave 1,281. Rows with and without a `board_id` gave two boards, and so did another letter case of the name.

**Cause.** Another fleet's boards were matched by exact name and ascending id, but each start draws a new id counter.

**Fix.** They are matched in any spelling, by the items that they have in common. Rows without a `board_id` join the board of the file that has their name.

**Test.** `resumed_import_duplicates_supplies`, `import_splits_board_with_id`, `import_with_board_id_is_case_sensitive`, and `tests/cli/import.rs`.

**Cost.** Not measured.
