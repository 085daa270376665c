# K40: Newer snapshots of some boards made a tablet refuse a crew mate's complete set

**Found by** an independent model tester of the clients' record.

**How it showed.** A stale tablet had some snapshots from an archive or a visitor. It got nothing from a crew mate with all its boards, in 16 meetings over 8 days.

**Cause.** The cut of a rebase is the union of the staged cuts, a newer snapshot was never replaced by an older one, and nobody had the history between the two.

**Fix.** If only such snapshots keep the tablet from reaching a peer's cut, and that cut is later than its own, it asks that peer for them and takes them in place of the newer ones (`find_snapshots_ahead`).
An equally stale peer therefore displaces nothing.

**Tests.** `meetings/rebases.rs`, and the cases `cut_snapshots_block_crew_mate` and `fresher_snapshot_blocks_crew_mate`.

**Cost.** The displaced snapshots may have to be downloaded again. Not measured.
