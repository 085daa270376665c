# A write-back undid the fields of a retry and kept its move

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** After an edit of an unrelated field, a task had the board of one transaction and the status of another.

**Cause.** An ordinary move follows the stamps of all fields, so the [write-back](bug-retry-after-trimmed-return-reverts-edit.md) left it out after any later edit. It also dropped other values one by one.

**Fix.** It writes a location key, which restamps no field. A retry is undone whole or not at all, together with the other retries on its items.

**Test.** `write_back_undoes_half_of_retry`, `retried_move_of_edited_task_stays`, and 300 random histories in `tests/meetings/repeated_requests.rs`.

**Cost.** Not measured.
