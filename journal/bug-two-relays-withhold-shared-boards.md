# Two stale relays each withheld a part of the boards

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** An edit had not arrived after 20 daily round trips, as on 0.4.0.

**Cause.** A relay [serves later snapshots of its own boards](bug-stale-relay-withholds-shared-board.md) only as a complete set.

**Fix.** A relay without news of an archive for four days serves each by itself. An earlier attempt to do so stalled another tablet, which can now [replace that part](bug-later-snapshot-blocks-older-holder.md).

**Test.** `two_relays_withhold_shared_boards` and `staged_snapshot_blocks_older_holder`.

**Cost.** None.
