# Another device's fast clock made a retry stay

**Found by** an independent model tester of recent fixes.

**How it showed.** A restored tablet's retry overwrote a crew mate's edit for good. Its own clock was right, but it held a stamp from a clock that was 3 s fast at the first commit.

**Cause.** A copy that is behind a stamp may be a retry from a slow clock, so the archive [undid neither](bug-retry-beats-unseen-edits.md).

**Fix.** It needs no clock if each write between the two copies is from another device and causally follows the lower copy. Such a write is later than the request, whichever copy is the retry.

**Left.** After such a first commit, the retry stays if it has overwritten a write of its own device, or one that is concurrent with the first commit. A retry from a slow clock leaves the same entries, and there the request must win.
For that reason the stamps of the operations cannot replace that of the entry.

**Test.** `fast_clock_of_peer_keeps_retry`, and `a_copy_behind_a_stamp_is_the_first_commit_only_for_the_edits_that_follow_it`.

**Cost.** For such a retry, one walk of the causal past for each overwritten write. Not measured.
