# A full dispatcher evicted the alert that it had just sent

**Found by** an independent model tester of the new order of eviction, which had caused it.

**How it showed.** Beside 4,095 old reports, "Evacuate" was removed within seconds, so the sender never saw who acknowledged it.

**Cause.** All sent and acknowledged alerts went before any unacknowledged one, whatever their age.

**Fix.** 256 of them stay: the latest of each sender in turn, so among 256 senders only the dispatcher's newest.

**Test.** `answers/full_dispatcher_evicts_its_newest_alert`.

**Cost.** Up to 256 more stored alerts.
