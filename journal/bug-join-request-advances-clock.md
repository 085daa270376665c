# A join under a fast clock misordered later edits

**Found by** an independent model tester of the core.

**How it showed.** A tablet joined a board while its clock was a year ahead, and never wrote. An edit by a tablet that had joined at it beat one that was five hours later.

**Cause.** A join request took its version from the logical clock and advanced it. Snapshots passed that date on.

**Fix.** The version follows the previous request and the logical clock, and leaves the clock as it is.

**Test.** `fast_clock_at_join_misorders_edits`.

**Cost.** Not measured.
