# The reissue of a reissue counted twice

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tablet that still showed a written-off draw got its second reissue from a crew mate, and showed 20 instead of 30.

**Cause.** It skipped only the first reissue of what it showed.

**Fix.** It skips the whole chain.

**Test.** `second_write_off_doubles_draw`, and `a_tablet_that_waits_for_snapshots_does_not_count_the_reissue_of_a_reissue`.

**Cost.** Not measured.
