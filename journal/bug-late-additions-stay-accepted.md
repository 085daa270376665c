# Open: late additions that sum to zero do not reopen an accepted negative count

**Found by** an independent model tester of the clients.

**How it showed.** An archive accepted a count of -1. A restock and a draw of 10, both made offline before the accepted draw, arrived afterwards. The count went to 9 and back to -1, and no conflict was listed. 0.4.0 does the same.

**Cause.** In `conflicts.rs`, an acceptance holds for its value up to `counter.changed`, the greatest stamp of an addition. A late addition with a lower stamp does not change that.

**Fix.** None, and no code was tried. Left to try: identify the accepted additions by more than their sum and greatest stamp, in a form that 0.4.0 can relay.

**Test.** `late_additions_stay_accepted`, an expected failure.

**Cost.** None.
