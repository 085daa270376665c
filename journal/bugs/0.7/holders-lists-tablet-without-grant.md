# `holders` says `shown` for a tablet without the grant

**Found by** an independent tester, on real nodes.

**How it showed.** A withdrawn tablet keeps syncing a board. The archive said that it shows an order which it could not read.

**Cause.** A report lists the boards that the engine stores, and the archive did not consult the grants.

**Fix.** A holder is `unconfirmed` if it lacks the grant of each of its boards of the transaction.

**Test.** `answers/holders_lists_tablet_without_grant`.

**A grant that has not arrived.** The archive judged by its own statements, so a tablet counted as granted before the grant had reached it (`answers/holders_lists_tablet_before_its_grant`).
Comparing the grant's arrival with the tablet's archive time was considered and not built: that time has whole seconds, and does not prove that a relay has passed the grant on.
A report now has a hash of the groups and keys that the device's own statements give it. The archive confirms a restricted board only if its statements give the same hash.

**Cost.** By the format, 1 byte in each report, and 5 on a member. After a change of a device's groups or keys, all its restricted boards are unconfirmed until its next report. Time was not measured.
