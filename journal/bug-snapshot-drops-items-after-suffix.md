# K2: A snapshot silently dropped the items after an id with a suffix

**Found by** two independent model testers, of items and of the clients' record.

**How it showed.** A board had the items `1` and `1~xxxxxxxx`. A joiner, or a stale tablet, lacked `10` to `19` and `100` for good, and passed that on.

**Cause.** Slots are ordered by their key, whose id has no suffix. When a frame ended at a suffixed item, `receive_slots` continued after the id that clients see, and discarded the slots below it.

**Fix.** `Piece::get_id_range` gives every bound from the key. A slot outside its range ends the session. For a receiver of 0.4.0, the sender ends a range wherever that release would skip a slot.
Boards that are already truncated are [replaced](bug-upgrade-keeps-damaged-boards.md).

**Tests.** `meetings/snapshots.rs`; the model test, whose ids are now prefixes of each other and get suffixes; the cases `join_drops_items_after_suffixed_id`, `rebase_drops_shown_items` and `old_joiner_keeps_suffixed_ids`.

**Cost.** For a receiver of 0.4.0, one more run header for each such id. Not measured.
