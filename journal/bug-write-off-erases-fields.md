# K16: the write-off of a move erased the task's other fields

**Found by** an independent model tester of the operator's tools.

**How it showed.** A repair had listed the fields of a move that was then written off. The archive removed them everywhere, and the reissue did not bring them back.

**Cause.** The archive searched only slots for a missing value, and wrote a tombstone one stamp above it.

**Fix.** It searches its log. For a value that no entry has, it writes a substitute with the same stamp: the value that the lost one overwrote, or a tombstone. When a reissue becomes visible, it replaces the substitutes for its values, also if the task has moved since.

An upgraded archive also replaces [the tombstones of 0.4.0](bug-substitute-of-0-4-beats-late-edit.md).

**Test.** `write_off_of_move_erases_fields`, `added_archive_erases_fields_after_write_off`, and `a_written_off_move_takes_only_its_own_values_along_and_its_reissue_brings_them_back`.

**Cost.** Not measured.
