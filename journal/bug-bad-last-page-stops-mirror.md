# A mirror with a bad last page took no more commits

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** Later commits had no second copy, so a later loss of the database lost acknowledged transactions.

**Cause.** The mirror was completed by appending to the same file, inside the bad page.

**Fix.** The mirror's intact pages are copied to a new file if a read fails when it is completed, or if an append fails twice for another reason than space.

**Test.** `bad_last_page_stops_mirror` and `small_mirror_stays_on_bad_sector`.

**Cost.** Completing the mirror reads it once more. Not measured.
