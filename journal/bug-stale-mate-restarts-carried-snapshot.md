# A stale crew mate made a relay's snapshot start again in every window

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** Two stale tablets shared a board that took three of their relay's uplink windows. They were still stale after 40 round trips.

**Cause.** Since a [stale holder serves relays](bug-stale-holder-withholds-board-from-relay.md), each tablet completed the archive's partial snapshot with its old slots. That outdated the whole, so the next window replaced it from the start.

**Fix.** A stale tablet that has heard of an archive within four days continues no partial snapshot of a relay.

**Test.** `stale_mate_restarts_carried_snapshot`.

**Cost.** If such a tablet's own snapshot to a relay is cut, the rest waits for another holder, or for those four days.
