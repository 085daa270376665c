# K13: after damage, a board that the device had created was `joining` on every device

- **Found by** an independent model tester of storage.
- **Symptom.** The creation was in a damaged part of the write-ahead log, or the board had been left before a rebuild. No device then
  had a snapshot.
- **Cause.** A created board was restored only into an empty store, and only if it was still in the replica set.
- **Fix.** `restore_created_boards` restores each that no visible entry can touch: all at the empty cut, and otherwise those whose
  creation was lost. A board whose snapshot was still retained is replayed and left again.
- **Test.** `a_board_that_was_created_and_left_in_lost_commits_can_be_joined`, and the regression cases
  `created_board_after_log_damage` and `left_board_after_rebuild`.
- **Cost.** Not measured.
