# Open: an archive's write-back beats a delete in the second of a retried move

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet repeated a move before any meeting. Another device received it and deleted the task in the same second. The archive got the marker before the delete, and the task returned for good. 0.4.0 keeps the delete.

**Cause.** Such a retry does not reserve the successor of its stamp, so the delete ties with the write-back, and loses. No write-back [deletes](bug-write-back-deletes-live-item.md), so none corrects it.

**Left.** No fix was tried. Every request would have to reserve that stamp.

**Test.** `a_delete_in_the_second_of_a_retried_move_beats_the_write_back_of_an_archive` is an expected failure.
