# An edit lost to a reissued edit that it followed

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** A tablet showed part of a transaction from a fast clock, which was written off and reissued. Its own later edit lost.

**Cause.** The [search for future stamps](bug-fast-clock-on-other-item.md) took the placeholder for an entry without operations.

**Fix.** A placeholder counts as a missing entry, so the write follows every stamp.

**Test.** `write_off_hides_future_stamp`.

**Cost.** Not measured.
