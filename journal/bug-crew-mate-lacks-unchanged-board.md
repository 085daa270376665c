# Open: a crew mate cannot bring a tablet up to date without carrying its other boards

**Found by** the model that fixed K36, as the rest of that bug.

**How it showed.** The mate had the common board only as state. The tablet had a second board, on which nothing had changed. Six complete meetings did not bring the mate's edit.

**Cause.** The tablet shows a cut only if it has every slice of it on all its boards. The mate has never seen the omitted transactions, and knows only [which boards nobody but their creator has written](bug-new-board-blocks-catch-up.md).

**Attempt.** Commit `471297b` let a relay download the heads of all boards at an archive's cut, and cover each board whose heads the requester shows. That ended the stall in fleets of up to about 150 boards.
It also [showed half of a transaction for good](bug-heads-before-write-off-skip-edit.md), and is undone.

**Why it stays.** Take two histories that differ only in whether one omitted transaction also has a slice on the tablet's other board. The tablet must show the mate's edit in one, and must not in the other.
Its own state is the same in both, so the mate's must differ. The mate does not know which board that is, so it needs something of every board of the fleet, which R13 and R14 exclude on an uplink and without relaying.

The wait ends when the mate has carried the other board from an archive, or when the tablet meets an archive or a holder of it.

**Test.** `crew_mate_lacks_unchanged_board`, an expected failure.
