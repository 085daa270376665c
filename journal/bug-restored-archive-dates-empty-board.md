# Open: a restored and then rebuilt archive dates an empty board as current

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A restored archive listed the only transaction of a board as missing. After a rebuild it showed that board as empty and current, and served it to a joiner. 0.4.0 does not.

**Cause.** A regression of the [restoration of empty boards](bug-archive-rebuild-forgets-empty-board.md). By the code, only damage creates `store/lost-entries`, and an archived cut beyond the log does not.

**Fix.** None, and no code was tried. Left to try: create that file whenever the archive learns that it lacks archived entries.

**Test.** `restored_archive_dates_empty_board`, an expected failure.

**Cost.** None.
