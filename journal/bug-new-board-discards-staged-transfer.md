# Creating a board discarded a staged state transfer

**Found by:** an independent model tester of the core.

**Symptom:** With 250 kB of 300 kB staged, a tablet created a board, and downloaded all of it again.

**Cause:** A transfer was dropped once any active board was outside its scope.

**Fix:** It stays if the log covers its entries on that board, and none has a slice there.

**Test:** `progress/new_board_discards_staged_transfer`, and `a_staged_transfer_outlasts_the_creation_of_a_board`.

**Cost:** Not measured.
