# An archive does not start after the loss of its write-ahead log on a full disk

**Open.** Found by an independent model tester of the fixes of recoveries, on real nodes. Release 0.6.0 has it too.

**How it shows.** The disk is full and has no reserve. The archive exits with "the disk is full" until it has space, and loses nothing.

**Cause.** Only a tablet turns a recovery that lacks space into a rebuild, which can run in memory.

**Not fixed.** The same rule for an archive was rejected on paper. A large one would then need space for a second store before it starts, instead of a few megabytes.

**Test.** `progress/small_archive_exits_after_lost_log`, an expected failure.
