# An unrelated transaction delayed the compensation of a repeated draw

**Found by** an independent model tester of recent fixes.

**How it showed.** A tablet was restored again, and got back both commits of a draw. The count was 34 instead of 37 until its next meeting with an archive, or a relay's round trip.

**Cause.** It is the cost of [another fix](bug-second-restore-compensates-twice.md): the tablet waits while it lacks a later own entry, or has that only trimmed.

**Fix.** It does not wait for an entry that its log covers on a board of the compensation, unless the entry has the compensation's slice there.

**Left.** It still waits for an entry in a gap of its log, or for a trimmed one with exactly the opposite additions. Either may be the compensation.

**Test.** `unrelated_entry_delays_compensation`. `trimmed_compensation_is_repeated` checks the wait.

**Cost.** Not measured.
