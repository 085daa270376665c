# Without an archive, edits that followed a written-off create or move stayed hidden

**Found by** a model that checked the release against its manual.

**How it showed.** No device showed those edits, and a task that had moved on showed twice.

**Cause.** Only an archive repaired orphans.

**Fix.** A tablet that knows of no archive repairs an orphan with a birth, if that has only edits or the tablet stores the path of its task. It restores the values that its log has. It writes no substitute, since its log need not be complete.

**Left.** An item of 0.3.0 has no birth, so such edits of it stay hidden.

**Test.** `write_off_without_archive_hides_edits`, and the expected failure `write_off_without_archive_hides_upgraded_edits`.

**Cost.** Not measured.
