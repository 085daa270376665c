# A transaction above a relay's budget kept out unrelated edits

**Found by:** an independent model tester of the core.

**Symptom:** A courier with an empty budget of 500 kB downloaded a transaction of 600 kB and a later small edit in every meeting,
and kept neither.

**Cause:** The first entry that did not fit ended the delivery, and used up the response's byte limit.

**Fix:** An entry above the whole budget is skipped, and not asked for again in that run. The request continues after it.

**Test:** `progress/large_entry_blocks_empty_relay`, and `an_entry_above_the_whole_budget_blocks_no_unrelated_one`.

**Cost:** Not measured.
