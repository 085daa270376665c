# Open: a stale tablet with an open join stalls behind small relays

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** Two of three relays had budgets of 60 kB, and meetings ended after 22 or 25 kB. The tablet was still stale after 40 round trips. 0.4.0 needs 4, so this is a regression.

**Cause.** Not found.

**Fix.** None, and no code was tried.

**Test.** `joining_mate_stalls_behind_small_relays`, an expected failure.

**Cost.** None.
