# A blocked join kept a rebase from asking for a board's history

**Found by** another model that ran the audit campaign `gateways-archive-loss`.

**How it showed.** A stale tablet with an open join got nothing in eight rounds with a relay that had the history of its two remaining boards.

**Cause.** `request_gaps` asked for the history of boards without a snapshot only if no snapshot was blocked. The join's snapshot was, since it waited for that rebase.

**Fix.** Once a round has asked for the missing snapshots, it asks for the history of those boards in any case.

**Test.** `a_blocked_join_does_not_keep_a_rebase_from_asking_for_the_history_of_a_board`.

**Cost.** One more request in such a round.
