# A bad sector in a short mirror failed meetings

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** Each meeting that brought a tablet the write-off of its own transaction failed.

**Cause.** A page counts as bad only if most of its file is readable, so a file of one or two pages seemed to have an outage.

**Fix.** For such a file, `identity.pem` must be readable instead. A recovery from damage [does not rely on that](bug-mirror-outage-loses-commits.md).

**Test.** `bad_sector_in_small_mirror_blocks_meetings`.

**Cost.** None.
