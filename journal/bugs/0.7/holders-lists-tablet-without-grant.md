# `holders` says `shown` for a tablet without the grant

**Found by** an independent tester, on real nodes.

**How it showed.** A withdrawn tablet keeps syncing a board. The archive said that it shows an order which it could not read.

**Cause.** A report lists the boards that the engine stores, and the archive did not consult the grants.

**Fix.** A holder is `unconfirmed` if it lacks the grant of each of its boards of the transaction.

**Test.** `answers/holders_lists_tablet_without_grant`.

**Still open.** The archive judges by its own statements, so a tablet counts as granted before the grant has reached it (`answers/holders_lists_tablet_before_its_grant`).
Comparing the grant's arrival with the tablet's archive time was considered and not built: that time has whole seconds, and does not prove that a relay has passed the grant on.
The fix needs the tablet's grants in its report, which changes a message and the store.

**Cost.** Not measured.
