# K57: A tablet that had never shown a board could not join from a holder that was one edit behind

**Found by** an independent model tester of replication.

**How it showed.** The board was still joining after 24 complete meetings.

**Cause.** A device without boards takes any archived cut as its visible one. A snapshot then needs the board's history up to that cut, which the holder lacked.

**Fix.** A device that has shown and committed nothing lowers its cut to that of the snapshot (`join_at_lower_cut`). No promise depends on the entries that it gives up, which are all archived.

**Tests.** `meetings/snapshots.rs`, and the case `boardless_tablet_cannot_join`.

**Cost.** Not measured.
