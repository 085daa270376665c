# K78, U5: closed or accepted moves were listed again, or stayed on other crews' tablets

**Found by** independent model testers of items, the clients and the console.

**How it showed.** A `superseded_move` returned when a new task reused the id or the task got a suffix. `?board=` listed an accepted one. A crew that stored only the winning board kept it after the losing crew had accepted it.

**Cause.** The task was looked up by its shown id, and the conflict's id hashes that text. A query read only its own board's acceptances, and an acceptance was written only on the boards that its device stored.

**Fix.** `conflicts.rs` identifies a conflict by the item's key, and reads the acceptances of all active boards. A task that has left the winning board and returned does not reopen it. An acceptance has a slice on each board that the task's slot names, as a repair has.

**Test.** `closed_conflict_returns_with_reused_id`, `accepted_move_returns_with_suffix`, `accepted_move_listed_by_board`, and `tests/meetings/acceptances.rs`.

**Cost.** Not measured.
