# K63: a conflict of moves through 1,500 boards blocked the archive

**Found by** an independent model tester of limits and load.

**How it showed.** No meeting completed for minutes.

**Cause.** The repair repeated all 1,500 keys on each board, was dropped for its size, and was built again for each due slot.

**Fix.** It is [sparse](bug-large-repair-dropped.md), so its size is linear. A due slot that an earlier entry has repaired is skipped, and a task's slots and fields are found by binary search.

**Test.** `long_paths_block_archive`.

**Cost.** Not measured.
