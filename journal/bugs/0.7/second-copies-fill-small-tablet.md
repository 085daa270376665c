# An archive's own entries can fill a small tablet (open)

**Found by** a tester, on real nodes. Release 0.6.0 has it too.

**Shows as** a tablet with a relay budget of 1 MiB and a disk of 40 MiB that stores 27 MiB of an archive's own entries, on a board that it lacks. It then saves 125 of 220 commits of 50 kB.

**Cause.** A tablet pins the first copy of an archive's own entry, and each [offered copy](../../decisions/second-copies.md), with no limit but a full disk. It never evicts them.

**Left to try.** Request no offered copy while less than half of the disk is available. No attempt was made: it changes which entries have a second copy, and the first copies take the same space
but arrive with a catch-up, which cannot omit them.

**Test.** `progress/second_copies_fill_small_tablet`, an expected failure.
