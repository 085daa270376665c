# Two simulations without direct meetings ended with undelivered transactions

**Found by** the simulator, on new seeds.

**How it showed.** Of 1,500 seeds of `fleet campaign --relays-only` from 700000, seed 700112 ended with 398 undelivered pairs and seed 700695 with 47. Both gave the same counts on 0.4.0.

## Seed 700112: the engine

**Cause.** A gateway dropped all its boards one retention period after its last meeting with an archive, also those for which a stale tablet had an open request. That tablet always came later, so it stayed stale.

**Fix.** A gateway without a recent archive joins no further board, but keeps each that it has while a neighbor needs it.

**Test.** `simulated_relays_leave_tablet_behind`, and `a_gateway_that_has_met_no_archive_for_the_retention_period_still_serves_its_boards`.

**Cost.** Those boards stay in its memory, within the relay budget. Not measured.

## Seed 700695: the checker

**Cause.** The first archive was wiped, and the second had no contact afterwards. Every transaction follows the set-up entry, which has no author in the scenario, so only the second archive had it. The wiped one rightly held back all 317 entries that the couriers returned. The checker requires a chain of meetings for a transaction's whole causal past, but left out that entry.

**Fix.** Nothing is due at a wiped archive while it shows nothing and no archive with the set-up has had any contact since. The scenario and the seed are unchanged.

**Test.** `simulated_relays_leave_archive_behind`.
