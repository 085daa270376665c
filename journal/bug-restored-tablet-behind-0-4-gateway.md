# Open: a restored tablet does not regain its own entries through a gateway of 0.4.0

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** The tablet synced only through that gateway. When the archive then lost its disk, an archived transaction had no copy left.

**Cause.** 0.4.0 skips the message `TabletRefillRequest`.

**Fix.** The first fix of K23 sent an ordinary `RefillRequest`, which 0.4.0 carries. It was undone, since such a relay keeps 16 requests for good, and then refuses an archive's. Upgrading the gateway ends it.

**Test.** `restored_tablet_behind_0_4_gateway`, an expected failure. It replaces the part of `older_peer_gets_notices_and_names` that tested the first fix.

**Cost.** None.
