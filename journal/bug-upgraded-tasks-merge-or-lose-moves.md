# K31: two tasks of 0.3.0 with one id merged, and an earlier move beat a later

**Found by** a model that checked the release against its manual.

**How it showed.** Concurrent moves of two such tasks to one board left one task. A move that gave a task a successor beat a later move, which was listed with `winner` `null`.

**Cause.** Tasks without a birth share a slot. A successor took over the old task's edits, but not its moves.

**Fix.** A successor now takes over the moves too, also those of a second successor, so the latest wins and the successor's slots report the conflict. The identity stays the one that 0.4.0 chooses. Deleting the successor instead would leave no task in a mixed fleet.

An archive separates two merged tasks by [their origins](bug-separation-splits-one-task.md) in its log. One gets a birth and a suffix, and the other its own values back.

**Left.** A successor still beats a later concurrent delete of the old task: 0.4.0 writes such deletes itself, so passing them on would delete live tasks. Merged tasks are not separated if the result has left the board before an archive sees it, and edits on a board that has held both go to the one without the suffix, since an edit of a task without a birth does not say which it means.

**Test.** `upgraded_items_merge`, `upgraded_lost_move_has_no_winner`, and `tests/items/upgrades.rs`.

**Cost.** Not measured.
