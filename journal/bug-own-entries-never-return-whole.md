# K23: a tablet that was restored behind a gateway never got its own entries back whole

**Found by:** an independent model tester of operations.

**Symptom:** Weeks later the archive lost its disk, and no whole copy of a draw was left.

**Cause:** A tablet asked only its direct peers for those entries, and relays have archived entries trimmed or not at all.

**Fix:** It publishes a refill request for the archived entries that it must keep and lacks, and relays carry that like an
archive's. An independent model tester showed that such requests used up the 16 slots of a relay of 0.4.0
(`progress/tablet_requests_block_0_4_refill`), so they have a message of their own, which that release skips.

**Test:** `safety/restored_tablet_never_regains_own_entries`, and `tests/meetings/refills.rs`.

**Cost:** Each relay that hears the request downloads those entries once. Not measured.
