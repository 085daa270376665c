# An archive dropped a damaged entry that its log mirror had

**Found by** a tester, on real nodes.

**Showed as** a saved draw that was lost after one flipped byte and the write-off that it required.

**Cause.** Only a rebuild read the log mirror.

**Fix.** The repair of a damaged range reads it too.

**Test.** `safety/archive_ignores_log_mirror_after_damage`. The cases that need a destroyed entry on an archive now remove `log-mirror/` as well.

**Cost.** A repair reads each segment's list of dots, and the segments that have the range. Not measured.
