# An edit between an upgrade and the first bounds takes a false date

**Open.** Found by the review of 0.5.0.

**How it shows.** A tablet has a fast clock's transaction trimmed by 0.4.0. It is upgraded, and edits any moved task before it meets an upgraded archive. That edit beats a later one from a right clock.

**Cause.** The tablet cannot tell which tasks that transaction has written on other boards.

**The attempt** [lost an edit](../../decisions/clocks.md#between-an-upgrade-and-the-first-bounds), and gave two histories with equal stores that need different stamps. The dots of versions do not tell them apart, since the entries of 0.4.0 have none. No further code was tried.

[Rows that resume](../../decisions/resumable-bounds.md) do not reach it either: the tablet commits before any peer can send it a row.

**Test.** `safety/fast_clock_before_first_upgraded_meeting`, an expected failure.
