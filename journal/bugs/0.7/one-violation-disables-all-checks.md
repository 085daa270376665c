# One broken invariant turned all checks off

**Found by** the review of 0.6.0's design, by reading.

**How it showed.** It has not shown. If the stored state broke one invariant, a flush accepted every violation, also a visible cut that shrank. Nothing reported it. An old violation of four
other parts was not seen at all, and instead refused each later change of that part.

**Cause.** The flush compared the stored state with itself, which those parts skip as unchanged, and took any error as a reason to accept the flush.

**Fix.** Each part has a result of its own. Its error is accepted only if the stored state fails that part too, and the new state has that error by itself. A step that is wrong is still refused.
A node logs the violations of its stored state at its start.

**Test.** `an_earlier_violation_is_listed_and_turns_no_other_check_off`.

**Cost.** One whole check at a start. Not measured.
