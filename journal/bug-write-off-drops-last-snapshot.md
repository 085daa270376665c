# Without an archive, a write-off could drop the last snapshot of a board

**Found by** a model reviewer of the design, as a lead.

**How it showed.** The only holder had left a board. After the write-off of an entry in its snapshot, nobody could join the board.

**Cause.** A write-off drops each snapshot that may have the entry's effects.

**Fix.** While no archive is known, the log has the whole history, so the empty board at the empty cut takes the place of such a retained snapshot.

**Test.** `meetings/snapshots.rs`.

**Cost.** Not measured.
