# Open: an archive that is rebuilt in memory serves no tablet that has an edit

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** None of 40 tasks reached such a tablet in 10 meetings. They reach it if it has no edit.

**Cause.** A store in memory refuses every write, and an archive ends a meeting when it cannot store a delivery.

**Why it stays.** No fix was tried. The archive could go on serving, as a full tablet does. It would then also discard the tablet's report of what is archived, from which a rebuilt archive learns that it must not date boards as current.

**Test.** `memory_archive_serves_no_editor`, an expected failure.
