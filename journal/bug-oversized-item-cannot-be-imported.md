# An export with an item above the size limit cannot be imported

**Found by** an independent model tester of the clients.

**How it showed.** Concurrent edits took one task to 600 kB. The import of its export names that line, and imports nothing.

**Cause.** An import is a local write, and the limits on an item apply to those.

**Fix.** The export ends the `board_id` of such a row with `:oversized`. The import sends it with `allow_oversized=true`, which lifts the three limits on one item and allows a transaction of 4 MiB. Every other row and write keeps the limits. No format changes: tablets of 0.4.0 received and joined a board with a create of 4 MB, one of 290,000 fields and one of 290,000 counters.

**Test.** `export_of_oversized_item_is_refused`, `oversized_items_round_trip` and `tests/meetings/imports.rs`.

**Cost.** One more parameter of the API. Each row of that board has a `board_id`. An item above 4 MiB, which takes at least eight concurrent writers, is still a bad row.
