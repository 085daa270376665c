# A moved substitute beat the reissued value that it stood for

**Found by** the author of the [fix for unmoved substitutes](substitute-shows-beside-reissue.md), on real nodes.

**How it showed.** A tablet moved a task with an archive's substitutes for a written-off transaction of 0.6.0. With the reissue, it showed that transaction's other items beside the substitutes.
So did the transaction's author once it had the move.

**Cause.** Registers with equal stamps rank by address, and the move gives the substitute the later one.

**Rejected on paper: another rank.** A substitute must beat an absent original with any address, which must beat the original's value at an earlier address, which would have to beat the substitute. That is a cycle.

**Fix.** Before a flush, a tablet writes the archive's correction itself. It takes the original from a visible reissue in its log, or from the slot's flushed state.

**Left.** By reasoning: a reissue that arrives only as state, at a tablet that already shows the moved substitute, waits for the archive's correction. So does a gateway, which writes no repair.

**Test.** `safety/moved_substitute_shows_beside_reissue`, which now also reads the author's boards.

**Cost.** After any write-off, a tablet parses each changed slot once more before a flush. Not measured.
