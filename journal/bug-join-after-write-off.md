# K20: A join after a write-off showed half a transaction

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tablet that still showed a written-off transaction on one board activated another board without it. It also skipped the reissue on the joined board.

**Cause.** `install_snapshots` activated joins while the other boards waited for their rebase, although a snapshot counts written-off entries as empty.

**Fix.** No join is activated while `shows_written_off()`.

**Tests.** `meetings/rebases.rs`, and the cases `join_after_write_off_shows_half` and `reissue_skipped_on_joined_board`.

**Cost.** Such a join waits for the snapshots of the tablet's other boards.
