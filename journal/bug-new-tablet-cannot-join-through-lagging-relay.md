# A new tablet could not join through a relay that was behind the holder

**Found by** an independent model tester of the fixes of joins.

**How it showed.** The relay had a board of its own, and lacked one archived transaction that the holder had as state. The joiner downloaded the snapshot in each of ten daily meetings, and never showed it.

**Cause.** The snapshot's heads must become visible, and archived entries do so only by a known cut. Only steps brought those, and the relay's steps ended at its own cut.

**Fix.** If no joining board can be shown, the joiner learns the archived cut of the oldest snapshot that waits for its heads, provided that its active boards are covered up to it.

**Test.** `new_tablet_cannot_join_through_lagging_relay`, and `a_new_tablet_joins_through_a_relay_that_is_behind_the_holder`.

**Cost.** Not measured.
