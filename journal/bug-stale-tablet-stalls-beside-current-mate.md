# A stale tablet beside a current crew mate stayed stale in interrupted meetings

**Found by** a model developer, with the random scenarios of an independent model tester of the fixes of joins.

**How it showed.** In 1 of 200 scenarios, a tablet behind a gateway and a courier was still stale after 40 round trips. Its meetings were cut after 25 kB, and those on the uplink after 14 kB. Its mate was current on two of its three boards.

**Cause.** The gateway had begun one snapshot from the stale tablet, and finished it from the courier. No device had the history after the first piece.
`find_newer_snapshots` judged that snapshot by its latest piece, and so refused the courier's usable one.

**Fix.** A staged snapshot does not count as newer if it has an older piece that the log cannot bring to the offered cut.

**Test.** `stale_tablet_stalls_beside_current_mate`.

**Cost.** None. All 200 scenarios now end. Of the other 199, two take one more round trip, and one takes two less.
