# A rebase and an overtaken join waited for each other

**Found by** the model that fixed K58, by reading that fix before the release.

**How it showed.** It was not seen on real nodes.

**Cause.** With the fix of K58 the rebase waited for the join's snapshot. That snapshot waited for heads that only the rebase could show, and was not replaced because the peer showed them.

**Fix.** The blocked snapshot of an overtaken join is always replaced.

**Test.** `a_rebase_does_not_wait_for_an_overtaken_snapshot_whose_heads_only_the_rebase_can_show`.

**Cost.** That snapshot can be downloaded once more per meeting.
