# Open: after damage on a full disk, an archive does not start, and a tablet can refuse writes

**Found by** independent model testers of storage, whose [other finds](bug-damaged-tablet-on-full-disk.md) there are fixed.

**How it shows.** An archive without space for a second store exits until space is added. A tablet only reads and uploads until then, if its damaged store has another device's unarchived entry and its boards do not fit in the free space. Nothing is lost.

**Cause.** A rebuild fills a new store beside the damaged one, which can have the last copy of an entry.

**Why it stays.** No code was tried. Freeing the damaged file while it is read is unsafe: its pages are in no order, and a crash or a second full disk would lose the rest. An archive that started with a part of its log would
still refuse every upload, and its boards need not fit in memory together with that log.

**Test.** `damaged_archive_without_space` and `damaged_full_tablet_refuses_writes`, both expected failures.
