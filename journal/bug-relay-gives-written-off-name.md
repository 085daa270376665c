# Open: a holder takes a written-off name from a relay

**Found by** an independent tester of the fixes of items.

**How it showed.** Two renames were written off, and the replacing snapshot came through a relay that had heard only of the first. The tablet kept that name.

**Cause.** A relay keeps the written-off name of a board that it does not hold, and `replace_first_name` trusts any peer. That comes from the fix of a [likelier fault](bug-joiner-keeps-written-off-name.md) with the same effect.

**Left.** Two attempts omitted the name from a relay's snapshot: for a request with an empty cut, and for a peer that shows the board. The case failed with both, for an unknown reason, and they were undone. A check on the receiver has not been tried.

**Test.** `relay_gives_written_off_name` is an expected failure.

**Cost.** None.
