# K51: a state transfer that was overtaken once a day never ended

**Found by:** an independent model tester of replication.

**Symptom:** Seven daily windows of 60 kB showed none of a catch-up of 80 kB.

**Cause:** Each retention checkpoint reset the count of lost transfers, so the tablet never asked for steps. A transfer that
another one replaced, as at an archive that lags, was not counted at all.

**Fix:** The count is reset only by a catch-up that ends, and a replaced transfer counts as lost.

**Test:** `progress/overtaken_transfer_restarts_daily`, and `tests/meetings/short_windows.rs`.

**Cost:** Not measured.
