# Open: an unrelated transaction delays the compensation of a repeated draw

**Found by** an independent model tester of recent fixes.

**How it showed.** A tablet was restored again, and got back both commits of a draw. The count was 34 instead of 37 until its next meeting with an archive, or a relay's round trip.

**Cause.** It is the cost of [another fix](bug-second-restore-compensates-twice.md): the tablet waits while it lacks a later own entry, or has that only trimmed.

**Left.** No fix was tried. A trimmed entry has no request hash, so it may be the compensation. Without the wait, the draw then counts zero times for as long.

**Test.** `unrelated_entry_delays_compensation` is an expected failure.
