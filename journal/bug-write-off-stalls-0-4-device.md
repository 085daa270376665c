# After two write-offs on an upgraded archive, a device of 0.4.0 repaired without end

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive was restored twice, with a write-off and reissues of one moved task each time. A tablet of 0.4.0 then wrote 8,187 repairs in 10 s, and its meeting did not end. So did an archive of 0.4.0. Upgrading the device ends it.

**Cause.** Read from the code, not traced: the archive restores a value under a location key that is then written off. This release ends such a repair, and 0.4.0 does not.

**Fix.** A restoration carries the location key under which it writes its values, so its reissue brings both.

**Test.** `write_off_stalls_0_4_tablet` and `write_off_stalls_0_4_archive`.

**Cost.** One key in each restoration. Like any repair, a reissued one keeps the task at the destination of a written-off move.
