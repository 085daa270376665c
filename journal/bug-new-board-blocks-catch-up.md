# K36: A tablet that had created a board got nothing from a fresher crew mate

**Found by** two independent model testers, of replication and of the clients' record.

**How it showed.** Nothing arrived on the common board in 24 complete meetings over 12 days.

**Cause.** A peer sends only what it covers on all of the requester's boards, and it had neither history nor a snapshot of the new one.

**Fix.** Another device can write on a new board only after getting its name or a snapshot, or after one of the creator's entries on it. Until then the board is *private*, and every archived entry is covered on it
(`replica/private_boards.rs`). A tablet that a response leaves behind on only some boards asks again for those. In a rebase, a covered board is its own snapshot.

That state cannot outlast a restart, which a tablet cannot tell from the restore of a backup that predates the sharing. So the proof also comes from the other side: an archive records the boards that any device but their creator has written on, and sends
them after each catch-up (`state/foreign_writes.rs`). Tablets pass that on. On any other board, a sender covers all archived entries but the creator's.

A peer must still carry a board that another device has written on, or that an archive had before its upgrade. Above about 1 KiB the set can be left out, as for a tablet of a large fleet that downloads no names.

**Test.** `meetings/rebases.rs`, and the cases `own_board_blocks_catch_up`, `new_board_blocks_crew_mate`, `new_board_blocks_crew_mate_after_restart` and `upgraded_archive_reports_foreign_write`.

**Cost.** Up to two more round trips in such a meeting. One more message after each catch-up, and one more cut and set of boards in the state. Not measured.
