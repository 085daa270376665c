# K54: an archive held each slow catch-up's whole backlog in memory

**Found by:** an independent model tester of stress and limits.

**Symptom:** 40 tablets that lacked the same 100 MB took 4 GB.

**Cause:** Only responses of relay data counted against a limit.

**Fix:** A response on the active boards takes at most half of what the others leave of 512 MiB, and at least 512 KiB. A longer
one ends at an earlier cut, as steps, and the tablet asks for the rest. A gateway or a tablet with trimmed history ends it at a known cut, which it has
at least 16 of, so one response can still hold the history between two of those.

**Test:** `progress/stalled_catch_ups_exhaust_memory`, and `a_catch_up_above_the_memory_limit_arrives_in_several_responses`
with its sibling for trimmed history.

**Cost:** The archive reads the remaining backlog again for each part. Not measured.
