# Open: a tablet that has lost its log shows a transaction that it cannot pass on

**Found by** the fix that [keeps a tablet's boards](bug-rebuild-discards-intact-boards.md) through a rebuild, which left it.

**How it shows.** A tablet has the last copy of a destroyed author's unarchived draw, and loses its database. Its board mirror still shows the draw. Peers hold the tablet's later transactions back until the draw is written off.

**Cause.** The board mirror has the effects of received entries, and the mirror has only the device's own entries.

**Why it stays.** Both copies of the entry are destroyed, and the effects on one tablet's boards do not give its other slices, so passing those on would show a part of a transaction.
Mirroring every whole entry was tried, and the case passed. It was undone: the mirror of a relay without boards grew from 11 bytes to 4 MB for 4 MB of relay data. That space is outside the relay budget, and eviction does not free it.
Mirroring only the unarchived entries that the tablet shows was not tried.

**Test.** `lost_log_holds_back_later_edits`, an expected failure.
