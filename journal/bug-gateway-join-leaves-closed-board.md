# A tablet left a board that it had joined through a gateway after the closing

**Found by** an independent model tester of the core.

**How it showed.** With right clocks, a tablet joined a board a day after its closing, from a gateway whose uplink was down. It left the board at its next meeting with an archive.

**Cause.** Any meeting with a gateway [confirmed](bug-tablet-leaves-reopened-board.md) that the open copy was no older than the join.

**Fix.** It does so only if the tablet's age is then no older than the join.

**Test.** `gateway_join_leaves_closed_board`.

**Cost.** A tablet with a fast clock can keep a closed board also after a join through a gateway.
