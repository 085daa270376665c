# K88: a create was refused because of a board that was left

**Found by** an independent model tester of items.

**How it showed.** Without an archive, `create` failed with `item_exists` for a board that the tablet no longer showed.

**Cause.** A transaction ran on all boards, also the hidden ones that the tablet keeps for repairs.

**Fix.** It runs on the boards that clients see.

**Test.** `create_refused_for_left_board`.

**Cost.** None.
