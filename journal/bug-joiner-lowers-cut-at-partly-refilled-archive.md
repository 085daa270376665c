# Open: a joiner shows a full board as empty at a partly refilled archive

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** One crew had refilled its board. A tablet that had shown nothing joined that board and another, and showed the second as active and empty, as the archive did. On 0.4.0 only a tablet with an empty cut does so.

**Cause.** `join_at_lower_cut`, the fix of K57, lowers the cut to that of the refilling archive. The state is consistent at that cut, and nothing is lost.

**Fix.** None. Requiring entries in all staged snapshots was tried, and the case still failed, probably since the first snapshot arrives alone. Requiring a snapshot of every joining board would bring back K57 for a holder of only some, which needs no fault. Left to try: mark the snapshots of an archive that lacks archived entries, and lower no cut for those.

**Test.** `joiner_lowers_cut_at_partly_refilled_archive`, an expected failure.

**Cost.** None.
