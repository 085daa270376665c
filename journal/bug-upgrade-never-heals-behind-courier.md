# A damaged board was never replaced if its tablet met only a courier

**Found by** an independent model tester of the fixes.

**How it showed.** After 30 daily round trips, an upgraded tablet still lacked the 11 items that 0.4.0 had dropped.

**Cause.** Only direct peers were asked for [verified snapshots](bug-upgrade-keeps-damaged-boards.md).

**Fix.** A tablet that hears of archives only through others, and needs no other snapshots, names 32 unverified boards at a time in its join request. That request starts with the hop count 10, so relays keep and serve it after the joins.
A relay replaces an unverified snapshot that it carries by a verified one.

**Test.** The case `upgrade_never_heals_behind_courier`.

**Cost.** One round trip of the chain for each 32 boards. Not measured otherwise.
