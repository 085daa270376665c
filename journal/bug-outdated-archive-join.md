# Open: a tablet leaves a closed board that it has joined from an outdated archive

**Found by** an independent model tester of recent fixes.

**How it showed.** With right clocks, a tablet joined a board a day after its closing, from an archive that had not heard of it. It left the board once the closing arrived. No edit is lost.

**Cause.** A meeting with any archive [confirms](bug-tablet-leaves-reopened-board.md) that the open copy is no older than the join.

**Left.** No fix was tried. No message links the join and the closing, so only the clocks could order them. Every tablet with a fast clock could then keep a board that is closed after its join, also in a fleet with one archive.

**Test.** `outdated_archive_join_leaves_closed_board` is an expected failure.
