# A rebase on a truncated snapshot removed items that the tablet had shown

**Found by** an independent model tester of the fixes.

**How it showed.** A stale tablet with a correct board met an upgraded crew mate whose board 0.4.0 had truncated. It lost 11 items.

**Cause.** A rebase took any unverified snapshot.

**Fix.** A rebase with unverified snapshots is first tried on a copy of the state. Slots are never removed, so a board that then lacks the slot or the create of a shown item is truncated, and its snapshot is dropped.
Refusing every unverified snapshot would keep each stale tablet behind a gateway of 0.4.0 waiting, although few boards are damaged.

**Test.** The case `unverified_rebase_drops_shown_items`.

**Cost.** The tablet stays stale until it meets a holder with the whole board. Damage that it cannot detect shows until the board is [replaced](bug-upgrade-keeps-damaged-boards.md).
