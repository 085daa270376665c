# Open in part: a crew mate cannot bring a tablet up to date without carrying its other boards

**Found by** the model that fixed K36, as the rest of that bug.

**How it showed.** The mate had the common board only as state. The tablet had a second board, on which nothing had changed. Six complete meetings did not bring the mate's edit.

**Cause.** The tablet shows a cut only if it has every slice of it on all its boards. The mate has never seen the omitted transactions, and knows only [which boards nobody but their creator has written](bug-new-board-blocks-catch-up.md).

**Fix, for small fleets.** A relay that shows entries without knowing their boards asks for the heads of all boards at an archive's cut, and passes them on (`session/archive_heads.rs`).
If a requester's cut has a board's heads, the rest of the archive's cut has no slice there. The heads are not used after a write-off, which breaks the causal order that they rest on.

In 80 random histories on real nodes, with kills, compactions and tablets of 0.4.0, no device broke atomicity, causal order or convergence.

**What stays open.** The heads take at least 10 bytes for each board, and their download cannot resume. They are left out above 2 KiB on an uplink and 64 KiB on a local link, and on a mate that does not relay.
No fix avoids such a download. Take two histories that differ only in whether one omitted transaction also has a slice on the tablet's other board. The tablet must show the mate's edit in one, and must not in the other.
Its own state is the same in both, so the mate's must differ. The mate does not know which board that is, so it needs something of every board of the fleet, which R13 and R14 exclude on an uplink and without relaying.

That wait ends when the mate has carried the other board from an archive, or when the tablet meets an archive or a holder of it.

**Test.** `crew_mate_lacks_unchanged_board`, and `a_mate_with_one_board_as_state_serves_a_tablet_only_if_its_other_board_is_unchanged`. `crew_mate_lacks_heads_of_unchanged_board` is an expected failure.

**Cost.** Those bytes and one round trip, in a meeting after snapshots, a state transfer or an expiry. Not measured.
