# A join that was overtaken twice hid a crew mate's edits

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** Catch-ups overtook a join twice, and the courier did not return. Five complete meetings with the leader did not show its new task. Release 0.4.0 shows it.

**Cause.** [A fix of K58](bug-join-overtaken-by-catch-ups.md) held the visible cut back for the join, for an hour to four days. That broke R3 and B12.

**Fix.** That fix is undone: catch-ups never wait for a join.

**Test.** `open_join_hides_crew_edits`, and `catch_ups_do_not_wait_for_a_join_that_they_overtake`.

**Cost.** K58 is open again.
