# K41: a withdrawn archive's refill request filled couriers for good

**Found by:** an independent model tester of operations.

**Symptom:** A courier's budget stayed full of old entries for a revoked archive, and no new edit passed in 31 days.

**Cause:** Only the archive could close its request, and the entries carried for it were never evicted.

**Fix:** Entries that no archive has displace the latest of those at once, down to half of the budget. A relay replaces a request by a later empty one when
its archive is revoked, or after 14 days without a renewal. A request with the same entries counts as a renewal once a day. Closed
requests no longer use up the 16 slots.

**Test:** `progress/refill_request_outlives_archive`, and `tests/meetings/refills.rs`.

**Cost:** Displaced entries are downloaded again. Not measured.
