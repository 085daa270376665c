# K31: two tasks of 0.3.0 with one id merged, and an earlier move beat a later

**Found by** a model that checked the release against its manual.

**How it showed.** Concurrent moves of two such tasks to one board left one task. A move that gave a task a successor beat a later move, which was listed with `winner` `null`.

**Cause.** Tasks without a birth share a slot. A successor took over the old task's edits, but not its moves.

**Fix.** A successor now takes over the moves too, also those of a second successor, so the latest wins and the successor's slots report the conflict. The identity stays the one that 0.4.0 chooses. Deleting the successor instead would leave no task in a mixed fleet.

An archive separates two merged tasks by [their origins](bug-separation-splits-one-task.md) in its log. One gets a birth and a suffix, and the other its own values back.

If the result has moved on, the archive traces each origin through its log, and returns the missing task to the board of its last move. A delete of the old task reaches the successor if the log shows that a client meant it for that task: successions and repairs write deletes too.

Later fixes cover a [deleted result](bug-successor-deletes-merged-namesake.md), [operations that arrive after a separation](bug-late-edit-overwrites-separated-namesake.md), and [edits on a board that has held both](bug-edit-on-shared-board-reaches-namesake.md).

[One rule](bug-namesakes-exchange-operations.md) has since replaced these separations. A tablet that knows of no archive applies it too.

**Left.** That tablet must store the last board of each task, and each board of one that is already separated.

**Test.** `upgraded_items_merge`, `upgraded_lost_move_has_no_winner`, `merged_upgraded_tasks_move_on`, `mover_without_either_path_merges_twins`, `successor_beats_later_delete`, and `tests/items/upgrades.rs`.
Without an archive: `merged_tasks_stay_without_archive` and `merged_tasks_stay_on_partial_holders`.

**Cost.** Not measured.
