# After one loss of entries, each rebuild of an archive forgot empty boards

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** An archive fetched damaged entries again. After a later rebuild, a join of a tablet's empty board waited for that tablet. 0.4.0 does so after any rebuild.

**Cause.** `store/lost-entries` was not removed once the entries were back.

**Fix.** The first flush whose log has every visible and archived entry removes it. A rebuild from that log then shows no board as empty that the archive did not already show so. While boards that an earlier rebuild has omitted are still unnamed, the file lists those instead.

**Test.** `loss_marker_outlives_refill` and `unreturned_board_keeps_loss_marker`.

**Cost.** Two subset checks before each flush of an archive. Not measured.
