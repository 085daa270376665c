# Open: a crew with fast clocks stays stale behind small relays

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** In 1 of 24 random fleets it was stale after 80 round trips, and current after 5 with right clocks. 0.4.0 fails too.

**Cause.** Not traced. `expects_snapshots` compares the archive's time with the local clock.

**Fix.** None, and no code was tried.

**Test.** The expected failure `skewed_clock_keeps_crew_stale`.

**Cost.** None.
