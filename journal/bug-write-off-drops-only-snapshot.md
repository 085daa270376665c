# A write-off dropped a board's only snapshot

**Found by** an independent model tester of the operator's tools.

**How it showed.** Without an archive, a board that its only holder had left could never be joined after a write-off on another board.

**Cause.** A retained snapshot whose cut had the written-off entry was dropped.

**Fix.** If the device reissues the entry, the snapshot counts it as empty and its reissue as applied, as the active boards do. Without an archive a device holds every visible entry whole, so it always can, unless that copy is damaged.

**Test.** `write_off_drops_only_snapshot`.

**Cost.** Not measured.
