# K65: a board above 1 GB was accepted, but could not be saved

- **Found by** an independent model tester of stress and limits.
- **Symptom.** `compact` and every save point failed with "string or blob too big".
- **Cause.** A board, like the state with its snapshots, was one SQLite value.
- **Fix.** A value is split into rows of 256 MiB. Refusing the write would not do, since concurrent writes also grow a board.
- **Test.** `a_value_that_exceeds_one_row_is_split_and_joined_in_order`, and the regression case `large_board_cannot_be_saved`.
- **Cost.** Not measured.
