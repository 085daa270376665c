# Open: a later snapshot in a relay keeps a partitioned tablet stale

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** The edit had not arrived after 30 round trips. 0.4.0 fails too.

**Cause.** From the code: a relay keeps only the latest snapshot of each carried board.

**Fix.** None, and no code was tried.

**Test.** The expected failure `later_snapshot_in_relay_blocks_holder`.

**Cost.** None.

The commit `dd51d29` causes two siblings, and is kept: of 60 random fleets it improved five, and stalled one. `stale_mate_passes_later_snapshot` passes on 0.4.0.
In `partition_repeats_snapshots`, unusable snapshots are downloaded in every meeting: 1,008 kB per round instead of 243 kB in the worst fleet.
