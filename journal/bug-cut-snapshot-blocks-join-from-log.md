# A partial snapshot kept a tablet from joining a board from its log

**Found by** an independent model tester of the fixes of joins.

**How it showed.** There was no archive. A meeting with the only holder was cut within the snapshot, and the holder was destroyed. The join was open after 15 days, although the joiner stored every transaction whole.

**Cause.** The join from the log excluded each board with a staged piece, and nothing dropped that piece. A complete snapshot whose heads were lost with the holder had the same effect.

**Fix.** At the end of a meeting, it excludes only the boards whose snapshot can be shown, is still arriving, or was retained at a leave.

**Test.** `cut_snapshot_blocks_join_from_log`, and `a_partial_snapshot_does_not_prevent_a_join_from_the_log`.

**Cost.** The partial snapshot is discarded, and the rest of the board arrives as transactions.
