# An archive's write-back beat a delete in the second of a retried move

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet repeated a move before any meeting. Another device received it and deleted the task in the same second. The archive got the marker before the delete, and the task returned for good. 0.4.0 keeps the delete.

**Cause.** Such a retry does not reserve the successor of its stamp, so the delete ties with the write-back, and loses. No write-back [deletes](bug-write-back-deletes-live-item.md), so none corrects it.

**Fix.** A delete skips the successor of its task's location stamp. One from 0.4.0, or a concurrent one, can still tie. The archive then repeats it above the write-back, since it has beaten every retry.

**Test.** `write_back_beats_later_delete`, and `a_delete_in_the_second_of_a_retried_move_beats_the_write_back_of_an_archive`.

**Cost.** Such a delete is built twice. Not measured. After a tie, the task shows until an archive has the delete, and edits of that time are deleted with it.
