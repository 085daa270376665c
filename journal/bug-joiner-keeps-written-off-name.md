# Open: a tablet that first heard of a board after a rename keeps that name after its write-off

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive and the tablet show different names, with equal items.

**Cause.** The directory and snapshots carry the present name, which the receiver takes for the first.

**Fix.** None has been tried. Left to try: after a write-off, take the name in an archive's snapshot.

**Test.** `joiner_keeps_written_off_name`, an expected failure.

**Cost.** None.
