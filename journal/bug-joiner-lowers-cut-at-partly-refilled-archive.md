# A joiner showed a full board as empty at a partly refilled archive

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** One crew had refilled its board. A tablet that had shown nothing joined that board and another, and showed the second as active and empty, as the archive did.

**Cause.** `join_at_lower_cut`, the fix of K57, lowered the cut to that of the refilling archive. That also made the empty snapshots of all other boards replayable.

**Fix.** The tablet stores the cut that it has given up. A snapshot without entries must reach that cut too, unless it comes from a tablet that shows the board. A refilling archive's snapshot with some entries is still shown: it is consistent, and no device can tell that archive from one that is only behind.

**Test.** `joiner_lowers_cut_at_partly_refilled_archive`, and two tests in `meetings/snapshots.rs`.

**Cost.** One more cut in the state of such a tablet.
