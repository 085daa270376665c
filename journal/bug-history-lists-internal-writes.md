# History listed writes that no client had sent

**Found by** an independent model tester of the operator's tools.

**How it showed.** A closing was a `set` of the item `""` with internal fields. The repair after a write-off was a `create` with the count 0.

**Cause.** Both are stored as ordinary effects.

**Fix.** Board updates are in `board_ops`, without fingerprints. A create with the substitute's stamp is no edit. Nor is a field that an archive of 0.4 rewrote or removed after a write-off. Its write time tells it from a client's, which has one only if the clock is behind the entry's stamp, and never a stamp below that clock.

**Test.** `history_lists_board_update_as_item_edit`, `history_lists_orphan_repair`, `history_lists_removal_by_0_4_archive`.

**Cost.** Not measured.
