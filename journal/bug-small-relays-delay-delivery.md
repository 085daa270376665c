# Behind a relay with room for one board, a delivery could take more than 40 round trips

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, on new seeds.

**How it showed.** Of 1,000 seeds from 30000, seeds 30302, 30495 and 30923 left two tablets behind after 40 round trips under steady writes. Each has a chain of three relays, at least one with a budget of 16 kB.
The last was a [stall at a stale gateway](bug-stale-gateway-keeps-out-later-snapshots.md). It and the first now pass.

**Cause.** In seed 30495, a large relay at the archive holds the snapshots and all history after them, so it sees no reason to replace them. The small relay behind it has room for neither that history nor a second board.
The large one replaces the snapshots when they are two retention checkpoints old, after about 35 hours of hourly round trips. The small one then brings one board per round trip.

**Fix.** The small relay's request for a later snapshot tells the large one that its own is of no use. That one then counts all carried snapshots up to that age as *rejected*. It asks for their replacements
after the missing ones, and they give way to those of a later peer. To reject only the requested board still failed the seed once stale holders served relays.

At commit `2c0807c`, the slowest delivery in 200 seeds from 30000 took 12 round trips instead of 38, and the 1,000 seeds passed.

**Test.** `a_large_relay_replaces_the_snapshots_that_a_small_one_rejects` in tests/meetings/random_chains.rs. The same commit ends `compacted_relay_delays_snapshots`, a delay of 33 round trips that an independent model tester of the core found. Its cause was not traced.

**Cost.** Each rejection can repeat the carried snapshots, up to 32 MiB, on an uplink. Not measured.
