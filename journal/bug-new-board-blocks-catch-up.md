# K36: A tablet that had created a board got nothing from a fresher crew mate

**Found by** two independent model testers, of replication and of the clients' record.

**How it showed.** Nothing arrived on the common board in 24 complete meetings over 12 days.

**Cause.** A peer sends only what it covers on all of the requester's boards, and it had neither history nor a snapshot of the new one.

**Fix.** Another device can write on a new board only after getting its name or a snapshot, or after one of the creator's entries on it. Until then the board is *private*, and every archived entry is covered on it
(`replica/private_boards.rs`). A tablet that a response leaves behind on only some boards asks again for those. In a rebase, a covered board is its own snapshot.

**What no fix can do.** Once the name has left the tablet, an archive can have a transaction on both boards, and a peer without the new board's history cannot rule that out. The board is then like any other that the peer must carry.
The same holds after a restart: a tablet cannot tell it from the restore of a backup that predates the sharing, and would then skip the other devices' writes for good.

**Tests.** `meetings/rebases.rs`, and the cases `own_board_blocks_catch_up` and `new_board_blocks_crew_mate`. `new_board_blocks_crew_mate_after_restart` is expected to fail.

**Cost.** Two more round trips in such a meeting.
