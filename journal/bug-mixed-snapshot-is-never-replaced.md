# A relay never replaced a snapshot with pieces from both sides of a gap

**Found by** a model developer, with the new random test `meetings/stale_crews.rs`.

**How it showed.** In 5 of 3,000 seeds a stale crew or a joiner behind relays was not served after 60 round trips. Seed 104 was traced.

**Cause.** A tablet completed a relay's partial snapshot at another cut, and nobody had the history between the two. The relay asked for a later snapshot than the union of the pieces' cuts, which no device had.

**Fix.** A partial snapshot for other devices takes no piece that lacks archived entries of the first, unless the log covers them.
The request also named the intersection of the pieces' cuts at first. That stalled one of 101 random scenarios of an independent model tester, and is undone.

**Test.** `stale_crews_become_current_through_short_windows`, and `stale_mate_stalls_behind_small_relay`.

**Cost.** Not measured.
