# A rebase and an overtaken join waited for each other

**Found by** the model that fixed K58, by reading that fix before the release.

**How it showed.** It was not seen on real nodes.

**Cause.** With the fix of K58 the rebase waited for the join's snapshot. That snapshot waited for heads that only the rebase could show, and was not replaced because the peer showed them.

**Fix.** The fix of K58 is [undone](bug-open-join-hides-crew-edits.md), so a rebase waits for no join.

**Test.** `a_rebase_does_not_wait_for_an_overtaken_snapshot_whose_heads_only_the_rebase_can_show`.

**Cost.** None.
