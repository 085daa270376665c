# Every second round trip of a small courier brought a refilling archive nothing

**Found by** an independent model tester of the core.

**How it showed.** The lost entries exceeded the courier's budget. After each round trip `missing_count` was 350, 251, 251, 152, 152 and 53. 0.4.0 does the same.

**Cause.** The courier left with the request from before its upload, and kept the delivered entries for that.

**Fix.** Until a meeting is complete, a refilling archive sends its request again whenever that session has brought entries.

**Test.** `refill_wastes_every_second_trip`.

**Cost.** One more request for each batch of such entries, coded against the last. Not measured.
