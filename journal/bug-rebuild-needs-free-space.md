# After damage on a full disk, an archive did not start, and a tablet refused writes

**Found by** independent model testers of storage, whose [other finds](bug-damaged-tablet-on-full-disk.md) there are fixed.

**How it shows.** An archive without space for a second store exits until space is added. A tablet only reads and uploads until then, if its damaged store has another device's unarchived entry and its boards do not fit in the free space. Nothing is lost.

**Cause.** A rebuild fills a new store beside the damaged one, which can have the last copy of an entry.

**Fix.** An archive builds its store in memory, as a tablet does. It answers reads, acknowledges no upload, and moves to the disk once that has space. A tablet appends the entries that it must keep to its mirror, syncs that, and then deletes the damaged store.

**Cost.** The [memory for that store](bug-large-damaged-archive-cannot-start.md).

**Open.** A tablet without space for a copy of those entries still refuses writes. Freeing the damaged file while it is read is unsafe: its pages are in no order, and a crash would lose the rest.

**Test.** `damaged_archive_without_space` and `damaged_full_tablet_refuses_writes`. `damaged_full_tablet_with_large_custody` is an expected failure.
