# An archive's page cache hid the damage that a backup had found

**Found by** a tester, on real nodes.

**Showed as** four failed backups in a row, and a `damage_count` of 0.

**Cause.** The verification read through the writer's page cache of 64 MiB, which had the intact page.

**Fix.** The integrity check empties that cache first. It also reads the rows of the recent entries, which scans take from memory.

**Test.** `progress/page_cache_hides_damage_from_archive`.

**Cost.** The cache fills again after such a check. Not measured.
