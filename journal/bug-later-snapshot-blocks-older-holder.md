# Open: a later snapshot of one board keeps out a relay's complete, older set

**Found by** an independent model tester of the fixes of joins.

**How it showed.** A stale tablet had a visitor's snapshot of one of its two boards. A holder of both, at an earlier cut, had not reached it through a relay after 30 daily round trips.

**Cause.** Older snapshots displace newer ones only if they come from an archive or from a device that shows the boards (`request_other_snapshots`).

**Fix.** Open, and no code was tried. The tablet does not know the cut of a relay's snapshots before it asks for them.

**Test.** `later_snapshot_blocks_older_holder`, an expected failure.
