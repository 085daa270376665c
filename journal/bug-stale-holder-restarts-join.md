# A stale holder made a join in short windows start again without end

**Found by** a model developer, with a random load that an independent model tester of the fixes had written.

**How it showed.** A gateway was still joining a board after 40 short windows with the archive, between which it met tablets that were stale beyond retention.

**Cause.** Such a holder completed the archive's incomplete snapshot with pieces at its own cut. Nobody had the history after those, so the next window replaced the snapshot from its start.

**Fix.** An incomplete snapshot is not continued by a piece that alone would need expired history (`find_uncontinuable_snapshots`).

**Test.** `meetings/snapshots.rs`.

**Cost.** Not measured.
