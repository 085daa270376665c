# Open: a crew mate cannot bring a tablet up to date without carrying its other boards

**Found by** the model that fixed K36, as the rest of that bug.

**How it showed.** The mate had the common board only as state. The tablet had a second board, on which nothing had changed. Six complete meetings did not bring the mate's edit.

**Cause.** The tablet shows a cut only if it has every slice of it on all its boards. The mate has never seen the omitted transactions, and knows only [which boards nobody but their creator has written](bug-new-board-blocks-catch-up.md).

**Why it stays.** No change was built. The mate's state is the same whether or not an omitted transaction spans both boards, and in the first case showing it would break atomicity.
To tell the two apart, every catch-up would have to name all boards that it omits. A response does so for up to 256, but a day of 4,000 tablets changes tens of thousands, and a snapshot stands for the whole history.

The wait ends when the mate has carried the other board from an archive, or when the tablet meets an archive or a holder of it.

**Test.** `crew_mate_lacks_unchanged_board`, an expected failure.
