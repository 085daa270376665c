# A stale crew mate made a relay's snapshot start again in every window

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** Two stale tablets shared a board that took three of their relay's uplink windows. They were still stale after 40 round trips.

**Cause.** While a [stale holder served relays](bug-stale-holder-withholds-board-from-relay.md), each tablet completed the archive's partial snapshot with its old slots. That outdated the whole, so the next window replaced it from the start.

**Fix.** That change is undone. A first correction kept only the holder from continuing a partial snapshot. Another tester then showed that a second relay continues it from its copy, after which the first names the union of the pieces' cuts, and the archive sends nothing.

**Test.** `stale_mate_restarts_carried_snapshot`, `current_mate_restarts_carried_snapshot` and `second_relay_mixes_carried_snapshot`.

**Cost.** None.
