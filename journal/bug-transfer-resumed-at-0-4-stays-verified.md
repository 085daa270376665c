# A state transfer that continued at a device of 0.4.0 left its boards verified

**Found by** an independent model tester of the fixes.

**How it showed.** A transfer started at an upgraded archive, was cut, and continued at an archive of 0.4.0. The tablet listed an accepted overdraw, also after all devices were upgraded.

**Cause.** An earlier fix marked a transfer as unverified only if it started at a device of 0.4.0. The resumed slots have the wrong stamps too.

**Fix.** Each piece from such a device marks the staged transfer as unverified.

**Test.** The case `transfer_resumed_at_0_4_stays_verified`.

**Cost.** The boards of that transfer are downloaded again. Not measured.
