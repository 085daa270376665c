# A tablet that first heard of a board after a rename kept that name after its write-off

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive and the tablet showed different names, with equal items.

**Cause.** The directory and snapshots carry the present name, which the receiver takes for the first.

**Fix.** A snapshot without a rename carries its sender's first name. If it is verified and follows a write-off, that name replaces the receiver's first name. A tablet that rebuilds the board from its own log gets no snapshot, and so no other name.

**Test.** `joiner_keeps_written_off_name`, and `a_tablet_that_first_heard_of_a_written_off_name_takes_that_of_the_archive`.

**Cost.** Not measured.
