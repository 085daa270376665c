# After an upgrade or a restore, a lost database hid an archive's commits

**Found by** a tester, on real nodes.

**Showed as** a count of 40 instead of 27, and refused writes.

**Cause.** Maintenance wrote the log mirror only above 16,384 missing entries, also if acknowledged commits followed them.

**Fix.** Maintenance appends and syncs all missing entries after a start with own entries, a changed segment, a failed write or a lack of space.

**Test.** `safety/upgraded_archive_hides_commit`.

**Cost.** The first maintenance after a start reads the lists of dots and one segment. Not measured. The commits have no such protection until that copy has ended.
