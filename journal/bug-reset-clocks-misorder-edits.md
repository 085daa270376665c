# Of two edits from clocks before 2027, the earlier won

**Found by** an independent model tester of the fixes of storage and clocks, before they were released.

**How it showed.** Two tablets whose clocks were 20 days behind a stamp edited its field an hour apart, and the greater value won.

**Cause.** The [fix for reset clocks](bug-reset-clock-drives-stamps-ahead.md) gave each the successor of that stamp, since a block of one second had no position for a lead above 12 days.

**Fix.** Such a clock takes a position on a logarithmic scale within the stamp's own second. A step is a minute at a lead of 20 days, and 17 minutes at a year.
Two such edits still tie within one step, since [a second has too few stamps](bug-long-clock-error.md).

**Test.** `slow_clocks_misorder_edits`, and `a_reset_clock_that_reads_later_never_has_an_earlier_position` in clock.rs.

**Cost.** None: the stamps have the same size.
