# Open: a join that was overtaken twice hides a crew mate's edits

**Found by** an independent model tester of the fixes of joins.

**How it showed.** Catch-ups overtook a join twice, and the courier did not return. Five complete meetings with the leader did not show its new task. Release 0.4.0 shows it.

**Cause.** [The fix of K58](bug-join-overtaken-by-catch-ups.md) holds the visible cut back for the join, for an hour to four days (`overtakes_join`). That breaks R3 and B12.

**Fix.** None yet. A hidden edit is worse than an open join, so that fix should be undone.

**Test.** `open_join_hides_crew_edits`, an expected failure.

**Cost.** None.
