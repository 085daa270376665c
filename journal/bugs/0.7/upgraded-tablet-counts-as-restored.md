# An upgraded tablet counts as once restored

**Found by** a tester, on real nodes.

**Showed as** a retry that overwrote an edit, after a file system snapshot and a reboot.

**Cause.** The lineage record of an earlier release is read with `follows_restore: true`, since it does not say whether a restore preceded it.

**Fix.** Open, and not attempted. The manual now names upgraded directories in that limit.

**Test.** `safety/upgraded_tablet_counts_retry_after_snapshot`, an expected failure.

**Cost.** None.
