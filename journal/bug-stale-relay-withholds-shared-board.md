# A stale relay served its own outdated copy of a board instead of the later snapshot that it carried

**Found by** an independent model tester of the core.

**How it showed.** A relay shared one of a tablet's two boards, and was as far behind. A holder's edit had not arrived after 20 daily round trips.

**Cause.** The relay had the holder's snapshots of both boards, and could not show the shared one without a snapshot of its other board. It served an active board only as shown.

**Fix.** To a peer that has the board, it serves the staged snapshot if the shown board adds nothing, or is behind the snapshots of the peer's other boards. It also does while it shows a written-off entry.
Otherwise it must have snapshots of all the requested boards: a second tester showed that a part [blocks an older set](bug-later-snapshot-blocks-older-holder.md).

**Test.** `stale_relay_withholds_shared_board` and `stale_relay_serves_older_shared_board`. Also `staged_snapshot_blocks_older_holder`.

**Cost.** None.
