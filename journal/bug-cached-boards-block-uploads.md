# A relay's cached boards kept out entries that an archive lacked

**Found by:** a model developer, in a random chain of small relays.

**Symptom:** A refill of 15 entries took over 30 round trips. An edit above a quarter of the budget never passed a gateway that
was full of boards.

**Cause:** Such entries lowered the limit of the cached boards and snapshots only once the budget was exceeded, and were not
admitted beyond it.

**Fix:** They are admitted in place of those bytes, and lower the limit at once.

**Test:** `an_edit_above_a_quarter_of_the_budget_passes_a_gateway_that_is_full_of_boards`.

**Cost:** A displaced board is downloaded again. Not measured.
