# Moves that took a task away and back lost without a conflict

**Found by** an independent model tester of the core.

**How it showed.** One tablet moved a task away and back. Another's later move from that board won, and no device listed a conflict. The task and its fields were right.

**Cause.** A source marked a loser only if the task was elsewhere when the second departure arrived. After a return, the slot cannot tell whether the departure's author had seen it.

**Fix.** The other order decides it: slices arrive in causal order, so a move that arrives after a higher departure was not seen by that author. The winner's author always has this order. Such a device writes a repair with the mark when its download ends, unless one has arrived.

**Left.** Nothing is listed if every device with that order runs 0.4.0, or leaves the board before the return reaches it.

**Test.** `returned_move_loses_without_conflict`, `a_move_back_to_the_source_is_reported_when_it_loses`, and `UnreportedMove` in the item model.

**Cost.** One more repair for each such device. Not measured.
