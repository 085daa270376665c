# Open: after one loss of entries, each rebuild of an archive forgets empty boards

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** An archive fetched damaged entries again. After a later rebuild, a join of a tablet's empty board waited for that tablet. 0.4.0 does so after any rebuild.

**Cause.** `store/lost-entries` is not removed once the entries are back.

**Fix.** None, and no code was tried. Without that file, a board with lost entries shows as empty, which is worse.

**Test.** `loss_marker_outlives_refill`, an expected failure.

**Cost.** None.
