# A stale tablet with an open join stalled behind small relays

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** Two of three relays had budgets of 60 kB, and meetings ended after 22 or 25 kB. The tablet was still stale after 40 round trips. 0.4.0 needs 4, so this is a regression.

**Cause.** The tablet's two boards did not fit in one meeting, so their snapshots had different cuts. The gateway had the history between them. But `request_gaps` asked for it together with that of the joining board,
which the gateway lacked, and a peer sends only what it covers on the whole scope. The tablet then downloaded both boards again, without end.

**Fix.** A round asks for the blocked boards of a rebase and for those of joins separately, and then for both.

**Test.** `joining_mate_stalls_behind_small_relays`.

**Cost.** Up to two more requests in such a round. The case takes 8 round trips.
