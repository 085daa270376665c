# An edit on a hot board carried a vector

**Found by** the review of 0.6.0, in its tests of limits.

**How it showed.** After N tablets had drawn concurrently and caught up, the next draw of each had N dependencies: 930 B at N = 100.

**Cause.** Dependencies are the maximal entries shown, and no entry followed the N draws.

**Fix.** The archive writes [barriers](../../decisions/barriers.md), which also has the cost and what is left.

**Tests.** `progress/hot_board_edit_carries_vector`, and `meetings/vectors/barriers.rs` for uplinks, relays, joins and live links. The model test and the campaigns draw thresholds of 1 and 2.
