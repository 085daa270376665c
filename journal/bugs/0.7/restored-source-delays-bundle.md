# A tablet waits 13 days after the restore of its bundle's only source

**Open.** Found by an independent model tester of the [fallback](../../decisions/fallback.md), on real nodes. Before the fallback, that tablet was not served at all.

**How it shows.** A stale tablet behind a relay of 60 kB has part of a bundle when the only archive is restored. With two round trips a day its edit arrives in the 36th, against the 9th without the restore.

**Cause.** By reading, the archive says nothing about a position in a bundle that it no longer has. The tablet waits four days. It then excludes that source and doubles its timeout, so nobody answers for eight more.

**Not fixed.** No code was tried. A source could state that it has lost the bundle, so that the tablet starts again without excluding it.

**Test.** `progress/restored_source_delays_bundle`, an expected failure.
