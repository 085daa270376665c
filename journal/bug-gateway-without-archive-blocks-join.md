# A gateway that had lost its uplink blocked a new tablet's join

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** The join was open after 20 daily round trips. Release 0.4.0 ends it in the second.

**Cause.** Since such a gateway [keeps its crew's boards](bug-simulated-relays-leave-devices-behind.md), its cut stays behind the holder's. That exposed [an older bug](bug-new-tablet-cannot-join-through-lagging-relay.md).

**Fix.** That of the older bug: the joiner takes the cut from the snapshot.

**Test.** `gateway_without_archive_blocks_join`.

**Cost.** None.
