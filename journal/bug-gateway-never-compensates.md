# A restored tablet that had become a gateway never compensated a repeated request

**Found by** an independent model tester of the fixes of the store.

**How it showed.** The tablet retried a draw, left its last board and was dialed by a crew mate. The draw counted twice.

**Cause.** The first version of the compensation skipped gateways, which write no entries.

**Fix.** A gateway that must write a compensation first drops its cached boards, as it does before a user's write.

**Test.** `boardless_tablet_never_compensates`.

**Cost.** That gateway downloads its boards again.
