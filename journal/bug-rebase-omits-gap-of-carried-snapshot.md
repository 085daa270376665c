# A rebase did not ask for the history after a carried snapshot

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** A stale tablet with `"relay":false` met two holders and a courier with an older snapshot of its third board. It stayed stale until it met the courier again.

**Cause.** [The request for the history of boards without a snapshot](bug-blocked-join-hides-gap-of-rebase.md) displaced that for blocked snapshots for the rest of the round, also for one that had just arrived.

**Fix.** It does so once in a round.

**Test.** `rebase_omits_gap_of_carried_snapshot`.

**Cost.** One more request in such a round.
