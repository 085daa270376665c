# A second rebuild showed an archive's lost boards as empty

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** After a lost database and then a damaged state, the archive showed each board whose entries had not returned as empty and current, and served it so.

**Cause.** The [fix for boards without entries](bug-archive-rebuild-forgets-empty-board.md) proved only that the latest rebuild had lost nothing.

**Fix.** An archive creates `store/lost-entries` before a recovery, and before it drops a damaged run. Only a rebuild that finds every entry of a store without that file removes it, and restores empty boards.

**Test.** `second_rebuild_shows_empty_boards` and `rebuild_after_dropped_run_shows_empty_board`.

**Cost.** After one loss of entries, every later rebuild leaves out the boards without entries until a peer names them.
