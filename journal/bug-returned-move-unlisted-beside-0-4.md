# Open: a lost move back to its source is not listed if the winner's author runs 0.4.0

**Found by** the model that fixed [that conflict](bug-returned-move-loses-without-conflict.md).

**How it showed.** The task and its fields are right, and no device lists the conflict.

**Cause.** Only a device that applies the winning move before the return can tell that they were concurrent. Release 0.4.0 does not report it.

**Fix.** None has been tried. An archive could walk the dependencies of every departure that follows a return. The fault ends with the upgrade of that tablet.

**Test.** `returned_move_unlisted_beside_0_4`, an expected failure.

**Cost.** None.
