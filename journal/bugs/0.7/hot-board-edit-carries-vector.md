# An edit on a hot board carries a vector

**Found by** the review of 0.6.0, in its tests of limits.

**How it showed.** After N tablets had drawn concurrently and caught up, the next draw of each had N dependencies: 930 B at N = 100.

**Cause.** Dependencies are the maximal entries shown, and no entry followed the N draws.

**Open.** [Barriers](../../decisions/barriers.md) fixed it and were undone, since a restored archive could then hold back edits for good.

**Tests.** `progress/hot_board_edit_carries_vector`, an expected failure. A next attempt must also pass `safety/restored_archive_needs_only_authors`.
