# An upgraded tablet counts as once restored

**Found by** a tester, on real nodes.

**Showed as** a retry that overwrote an edit, after a file system snapshot and a reboot.

**Cause.** The lineage record of an earlier release is read with `follows_restore: true`, since it does not say whether a restore preceded it.

**Fix.** That flag is gone. [The restored directory reports the lineage that it has replaced](../../decisions/replaced-lineages.md).

**Test.** `safety/upgraded_tablet_counts_retry_after_snapshot`.

**Cost.** See the decision.
