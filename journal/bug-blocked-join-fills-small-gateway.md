# Open: the board of a blocked join fills a small gateway

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** With a gateway's budget of 60 kB, a stale crew was not current after 30 round trips, as on 0.4.0.

**Cause.** The gateway has room for one board, and keeps it while a join asks for it. By a trace, the stale boards of the crew then get no room, and the join cannot end before they are current.

**Fix.** None, and no code was tried.

**Test.** `blocked_join_fills_small_gateway`, an expected failure.
