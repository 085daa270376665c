# Open: behind relays with room for one board, a delivery can take more than 40 round trips

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, on new seeds.

**How it showed.** Of 1,000 seeds from 30000, seeds 30302, 30495 and 30923 left two tablets behind after 40 round trips under steady writes. Each has a chain of three relays, at least one with a budget of 16 kB. The three seeds that failed on 0.4.0 pass.

**Cause.** Not traced. With 200 round trips the first two seeds pass, and the third does not.

**Fix.** None, and none has been tried.

**Test.** `small_relays_still_delay_a_delivery` in tests/meetings/random_chains.rs, which is expected to panic.
