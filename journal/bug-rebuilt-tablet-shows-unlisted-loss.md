# A rebuilt tablet waited for a lost transaction that no archive listed

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A tablet showed a destroyed author's unarchived draw, and lost its database. It could then join no board and finish no rebase. The archive listed nothing as missing, and refused the write-off.

**Cause.** A rebuild keeps the visible cut, also where the log has lost its entries. An archive learns of an unarchived entry only from another that depends on it.

**Fix.** After a meeting that has not returned such entries, the tablet commits one empty entry that depends on them all. It travels like any other, also through relays and to release 0.4.0, and the archive lists what it lacks.

**Test.** `an_archive_learns_of_the_lost_entries_that_a_tablet_shows`, and the regression case `rebuilt_tablet_shows_unlisted_loss`.

**Cost.** That entry counts as unarchived until the lost ones return or are written off.
