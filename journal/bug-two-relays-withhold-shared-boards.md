# Open: two stale relays each withhold a part of the boards

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** An edit had not arrived after 20 daily round trips, as on 0.4.0.

**Cause.** A relay [serves later snapshots of its own boards](bug-stale-relay-withholds-shared-board.md) only as a complete set.

**Fix.** Serving each by itself delivered in 5 round trips, but stalled another tablet that 0.4.0 serves, so that was undone.

**Test.** `two_relays_withhold_shared_boards`, an expected failure.

**Cost.** None.
