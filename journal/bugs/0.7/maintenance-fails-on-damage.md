# A compaction failed when it found damage

**Found by** the independent review of 0.6.0, as a lead.

**Showed as** `storage_failed` from `POST /v1/compact`, although the node had recovered by then.

**Cause.** Only local writes were repeated after a recovery.

**Fix.** A maintenance is repeated too, as often.

**Test.** `a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log`, which used to repeat the call itself.

**Cost.** None without damage.
