# K23: a tablet that was restored behind a gateway never got its own entries back whole

**Found by:** an independent model tester of operations.

**Symptom:** Weeks later the archive lost its disk, and no whole copy of a draw was left.

**Cause:** A tablet asked only its direct peers for those entries, and relays have archived entries trimmed or not at all.

**Fix:** It publishes a `RefillRequest` under its own id for the archived entries that it must keep and lacks. Relays, also those
of 0.4.0, carry it like an archive's.

**Test:** `safety/restored_tablet_never_regains_own_entries`, and `tests/meetings/refills.rs`.

**Cost:** Each relay that hears the request downloads those entries once. Not measured.
