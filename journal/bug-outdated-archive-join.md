# Open: a tablet leaves a closed board that it has joined from an outdated archive

**Found by** an independent model tester of recent fixes.

**How it showed.** With right clocks, a tablet joined a board a day after its closing, from an archive that had not heard of it. It left the board once the closing arrived. No edit is lost.

**Cause.** A meeting with any archive [confirms](bug-tablet-leaves-reopened-board.md) that the open copy is no older than the join.

**No fix exists.** No message links the join and the closing. A closer with a right clock that closes a day before the join writes the same entry as one that is two days slow and closes a day after it.
The tablet and both archives get the same messages in both histories, if that clock is set before the closer's next meeting. The tablet must keep the board in the first and leave it in the second.
Deciding by the stamps would only move the fault to fleets with one archive and a slow clock, so no code was tried.

**Test.** `outdated_archive_join_leaves_closed_board` is an expected failure.
