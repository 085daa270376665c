# An upgraded tablet took over a dependency loss and wrong stamps from a peer of release 0.4.0

**Found by** two independent model testers of the fixes.

**How it showed.** A tablet caught up at a tablet of 0.4.0 that had [lost a dependency](bug-join-loses-dependency.md). A newcomer that joined from it counted a draw twice, on a verified board.
After a state transfer from an archive of 0.4.0, a tablet listed an accepted overdraw again.

**Cause.** The receiver trusted the heads of any sender. A transfer of that release also gives each addition the transfer's latest stamp.

**Fix.** The heads in the steps of a tablet or gateway of 0.4.0 are ignored. A transfer has no dots to use instead, so one from any device of 0.4.0 makes its boards [unverified](bug-upgrade-keeps-damaged-boards.md), and is not forwarded.

**Tests.** The cases `summary_from_0_4_doubles_verified_draw` and `old_transfer_reopens_accepted_conflict`.

**Cost.** The first edit after such steps has a dependency for each of their writers. The boards of such a transfer are downloaded again as snapshots. Not measured.
