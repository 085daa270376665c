# A downloaded name lost to an earlier rename

**Found by** an independent model tester of the fixes of joins.

**How it showed.** A peer's outdated rename made a join by name fail as ambiguous, and a relayed one reverted a name in the board list. A peer that had only downloaded a board's later name did not report it as a namesake.

**Cause.** The response to `Names` had no stamps, so such a name counted as the board's first.

**Fix.** It has the stamps of the renamed boards, which the receiver caches. A name from release 0.4.0 or from a carried snapshot still has none, and a full disk drops the cache.
A second tester showed that such a name still failed a join, so it now yields only to a peer that stores the board. A write-off drops the cache, since the stamp of a written-off rename kept out the valid one.

**Test.** `join_by_name_refused_by_outdated_rename`, `relayed_rename_reverts_later_name` and `join_by_name_misses_unstamped_namesake`. Also `upgraded_tablet_refuses_join_by_name` and `written_off_stamp_blocks_rename`.

**Cost.** A board id and a stamp for each renamed board, on the link and on disk. Not measured.
