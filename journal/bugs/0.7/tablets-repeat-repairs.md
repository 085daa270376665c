# Every tablet of a meeting writes the same repairs

**Found by** a tester of the limits, on 0.6.0.

**How it showed.** In a live mesh, 8,000 moves gave 109,000 repairs and 168 MB of log. Behind a gateway, 92% of an archive's log was repairs.

**Cause.** Each tablet repairs a conflict on arrival, and those of one meeting get it at once. Their duplicates make slots due again, which causes further repairs. A holder that
meets only relays also repairs each due slot after 48 to 72 hours, although an archive is in reach.

**Fixed in 0.8** by [derived repairs](../../decisions/derived-repairs.md). A [backoff](../../decisions/repair-backoff.md) before a repair had been built and undone, since tasks were then pending 1.3 to 2.1 times as long.

**Test.** `progress/tablets_repeat_repairs`. On 0.7.0, five live tablets at a gateway write 2,000 to 2,500 repairs for 500 conflicts. The holder's repeated repairs have no case.
