# Open: behind a relay with room for one board, a delivery can take more than 40 round trips

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, on new seeds.

**How it showed.** Of 1,000 seeds from 30000, seeds 30302, 30495 and 30923 left two tablets behind after 40 round trips under steady writes. Each has a chain of three relays, at least one with a budget of 16 kB.
The last was a [stall at a stale gateway](bug-stale-gateway-keeps-out-later-snapshots.md). It and the first now pass.

**Cause.** In seed 30495, a large relay at the archive holds the snapshots and all history after them, so it sees no reason to replace them. The small relay behind it has room for neither that history nor a second board.
The large one replaces the snapshots when they are two retention checkpoints old, after about 35 hours of hourly round trips. The small one then brings one board per round trip.

**Fix.** None. A request names only boards, so the large relay cannot tell that its snapshots are of no use further on. To replace them in every meeting would repeat up to 32 MiB on its uplink for each open join.

**Test.** `small_relays_still_delay_a_delivery` in tests/meetings/random_chains.rs, which is expected to panic.
