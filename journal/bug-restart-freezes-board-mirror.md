# After a failed rewrite, the board mirror got no updates

**Found by** an independent model tester of the fixes of the store.

**How it showed.** A tablet restarted on a nearly full disk, received three transactions, and lost its database. The rebuild lacked them, although their update would have fit.

**Cause.** The file lacked the last updates, and the disk did not count as full, so the start tried to write it anew. That did not fit, and only a full disk made a start continue the old file.

**Fix.** The file is also continued from its last state after a failed rewrite.

**Test.** `an_outdated_board_mirror_gets_updates_after_a_failed_rewrite`.

**Cost.** One more decoding of the file after such a failure; not measured.
