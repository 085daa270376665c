# A restored and then rebuilt archive dated an empty board as current

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A restored archive listed the only transaction of a board as missing. After a rebuild it showed that board as empty and current, and served it to a joiner. 0.4.0 does not.

**Cause.** A regression of the [restoration of empty boards](bug-archive-rebuild-forgets-empty-board.md). Only damage created `store/lost-entries`, and an archived cut beyond the log did not.

**Fix.** An archive creates that file before any flush whose log lacks a visible or an archived entry.

**Test.** `restored_archive_dates_empty_board`.

**Cost.** One sync of the directory each time an archive falls behind, which is common with two archives. Not measured.
