# A crew mate that had not heard of a write-off sent half of a transaction

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** A tablet showed a transaction on one of its two boards, also after three meetings with an archive.

**Cause.** [A fix](bug-crew-mate-lacks-unchanged-board.md) took a board for unchanged if the requester's cut had its heads. A written-off head is in a cut without its causal past, and the mate checked only its own write-offs.

**Fix.** That fix is undone. `ForeignWrites` states which boards given entries touch, and infers nothing from the requester's cut.

**Test.** `heads_before_write_off_skip_edit`.

**Cost.** The stall is open again.
