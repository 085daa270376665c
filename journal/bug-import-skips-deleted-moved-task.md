# An import did not restore a deleted task that had moved

**Found by** an independent model tester of the clients.

**How it showed.** A task was moved, exported and deleted. The import skipped its row as "moved to another board".

**Cause.** A delete is written only to the task's last board. The import took the forwarding record on an earlier one for a live task.

**Fix.** A snapshot follows each departure through the active boards, and lists those that end in a delete as `deleted_departures`. The import ignores these. It still skips a task whose path leads through a board that the device does not store.

**Test.** `import_skips_deleted_moved_task`.

**Cost.** With `include_departures`, one look-up for each move of a departed task. Not measured.
