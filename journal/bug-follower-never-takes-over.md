# A follower did not take over the relay data of a leader that had gone

**Found by** an independent model tester of the core.

**How it showed.** A tablet joined a board behind a follower with a live uplink, just after the leader froze. The join stayed open in a quiet fleet.

**Cause.** The relay round had ended without a request, and only news or a new demand started another.

**Fix.** The end of the delegation starts a round. A delegating session polls when its leader could count as departed.

**Test.** `regressions/progress/follower_never_takes_over_join.py`.

**Cost.** One round of requests when a leader leaves. Not measured.
