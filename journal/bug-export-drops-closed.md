# The import of an export gave a closed board as open

**Found by** an independent model tester of field use.

**How it showed.** The imported board accepted edits.

**Cause.** Neither format had that property.

**Fix.** The `board_id` of a closed board ends in `:closed`. The import creates such a board under a request id that has a hash of its name and item ids, and closes only a board of that request, once, after its items. A later run skips the board if the tablet has left it since. A first fix with a `board_closed` column was undone: it closed a live board of the same name, dropped a field with that name, and could not be repeated.

**Test.** `import_reopens_closed_board`. `import_closes_live_board`, `import_drops_board_closed_field` and `repeated_import_fails_on_closed_board` guard against the faults of the first fix.

**Cost.** Release 0.4.0 refuses an export with a closed board, until `:closed` is removed.
