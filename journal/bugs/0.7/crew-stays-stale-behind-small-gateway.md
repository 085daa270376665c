# A crew stays stale behind a small gateway under continuous writes

**Open.** Found by the audit with `--long`, at a load average above 100. Both campaigns passed with seed 1.

| campaign | how it shows |
|---|---|
| `gateways-live`, seed 2, with `--duration-s 30` | After nine days offline, three tablets behind a live gateway of 600 kB stay stale until the check's timeout. One in three repeats fails, on each of 0.6.0, `d8c92cc0` and `df3bfd69`. |
| `gateways-small-budget-tablet-loss`, seed 3 | Two stale tablets behind a gateway of 250 kB still join a board after 16 round trips. It was seen once. Six repeats passed, and three on each of 0.6.0 and `d8c92cc0`. |

**Cause.** Not established. In both, the boards fit the budget, and the gateway has carried 750 to 950 snapshots while the clients kept writing. In the first it has 2 MB of relay data, and its sessions with the archives are never complete.
A guess: it evicts the history after the snapshots before the tablets have a whole set, as in `progress/blocked_join_fills_small_gateway`.

**Not fixed.** No code was tried.

**Test.** Those two campaigns, which CI does not run. No case fails in every run.
