# A stale crew that gave relays its boards stalled in interrupted meetings

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** In two random scenarios with three relays and a crew that kept writing, the crew was still stale after 100 round trips instead of 4.

**Cause.** Each part of commit `2c0807c` was switched off in turn. Both stalls need a [stale holder that serves relays](bug-stale-holder-withholds-board-from-relay.md). One also needs a request that names the
intersection of the cuts of several boards.

**Fix.** Both parts are undone. Of 200 such scenarios on real nodes, [one](bug-stale-tablet-stalls-beside-current-mate.md) is not current after 40 round trips. Before that commit, that one and 8 more were not.

**Test.** `stale_crew_stalls_in_short_windows` and `stale_crew_stalls_behind_small_relays`.

**Cost.** The wait for a stale holder's board is open again.
