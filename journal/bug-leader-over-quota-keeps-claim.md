# A leader over its quota kept its crew from downloading relay data

**Found by:** an independent model tester of the core.

**Symptom:** A crew mate without a quota carried no edit for a visitor in 12 round trips.

**Cause:** The leader's claim said that it downloads relay data for as long as its session lasted.

**Fix:** The claim follows that setting.

**Test:** `progress/leader_over_quota_blocks_relay_data`.

**Cost:** Not measured.
