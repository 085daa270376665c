# An archive's rebuild forgot the boards without entries

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After one damaged byte in its state, the archive no longer had a board that a tablet had created. A join of it stayed open.

**Cause.** A rebuild left out every named board without entries, since it may only have lost them.

**Fix.** The rebuild restores those boards if it has found every entry: all runs are intact, the blocks cover the dot space, and the commits are consecutive up to the mirror's last. Otherwise they still return with a peer's names.

**Test.** `archive_rebuild_forgets_empty_board`.

**Cost.** A rebuild verifies each run twice. Not measured.
