# A holder took a written-off name from a relay

**Found by** an independent tester of the fixes of items.

**How it showed.** Two renames were written off, and the replacing snapshot came through a relay that had heard only of the first. The tablet kept that name.

**Cause.** A snapshot carried the sender's present name, which the receiver took for the first. That came from the fix of a [likelier fault](bug-joiner-keeps-written-off-name.md) with the same effect.

**Fix.** A snapshot for a peer that has the board carries the first name, or none if the sender knows only that of a rename. An [archive's answer](bug-names-of-unknown-age.md) overrides it.

Two earlier attempts omitted the name from a relay's snapshot. The case failed with both, and they were undone.

**Test.** `relay_gives_written_off_name`.

**Cost.** None.
