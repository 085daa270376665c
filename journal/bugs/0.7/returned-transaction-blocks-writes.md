# A restored tablet that lost only its database refused writes on all boards

**Found by** a tester's record of requests under load, in 2 of 72 runs. [The refusal on incomplete boards](commit-after-damaged-log-hides-past.md) had caused it: release 0.6.0 accepts the write, which peers then hold back.

**Showed as** `board_joining` on each board of another creator. A relay had returned a transaction from before the restore, without its causal past.

**Cause.** The mirror has all own entries, also those that peers return. A recovery took each one outside the visible cut for a commit of this store, which the next commit must follow, and found no heads for it.

**Fix.** Each flush that changes the held-back own entries lists them in a row that has a second copy (`replica/returned_entries.rs`). A dot leaves the list when it becomes visible. A recovery does not wait for a listed one, on an archive either.
So a missing row errs towards the refusal.

| rejected on paper | because |
|---|---|
| Wait only for writers that have a lineage row | A writer can continue after the backup. Writers of earlier releases have no mirrored row, and would lose the protection. |
| After a recovery from the board mirror, skip entries whose past it lacks | A damaged board mirror is outdated, which is the case that the refusal is for. A damaged write-ahead log has the same bug. |
| Mark an entry for ever when a peer returns it | Once the tablet has shown it, later commits must follow it. |

**Cost.** Two comparisons of own dots in each flush. While own entries return, one row and one mirror record in each flush that changes the list.

**Test.** `progress/returned_transaction_blocks_writes_after_damage`. `safety/lost_past_of_returned_transaction` shows that the refusal stays for an entry that was shown.
