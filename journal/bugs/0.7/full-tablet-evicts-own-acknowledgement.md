# A full tablet deleted the only copy of its acknowledgement

**Found by** an independent model tester of the new order of eviction, which had caused it.

**How it showed.** Above 4,096 alerts, a tablet confirmed an acknowledgement and evicted it at once. The sender never got it.

**Cause.** Unarchived acknowledgements and unacknowledged alerts competed for one capacity. Either order loses one of them: 0.6.0 lost the new alert.

**Fix.** Each of the two classes has the whole capacity to itself.

**Test.** `safety/full_tablet_evicts_own_acknowledgement`.

**Cost.** A tablet that meets no archive can store twice as many alerts.
