# K93: a tablet without boards started nine threads for sessions

**Found by:** an independent model tester of clients.

**Symptom:** A new tablet had nine such threads until its next start, where four are promised.

**Cause:** A device without boards was taken for a gateway, and got an archive's threads.

**Fix:** Only an archive gets them.

**Test:** `answers/new_tablet_starts_nine_threads`.

**Cost:** A gateway plans three responses at a time instead of eight. Not measured.
