# Every tablet of a meeting wrote the same repairs

**Found by** a tester of the limits, on 0.6.0.

**How it showed.** In a live mesh, 8,000 moves gave 109,000 repairs and 168 MB of log. Behind a gateway, 92% of an archive's log was repairs.

**Cause.** Each tablet repaired a conflict on arrival, and those of one meeting get it at once. Their duplicates made slots due again, which caused further repairs. A holder that
meets only relays also repaired each due slot after 48 to 72 hours, although an archive was in reach.

**Open.** A [backoff](../../decisions/repair-backoff.md) before a repair was built and undone, since tasks were then pending 1.3 to 2.1 times as long.
