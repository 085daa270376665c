# A lost move had no cause if its task had a suffix

**Found by** an independent model tester of the clients. An earlier, unreleased fix had caused it.

**How it showed.** The winning board had another task with the id, and the archive gave no `cause`.

**Cause.** The conflict has the id that the winning board shows. Its suffix was removed only by a slot of the listing board, which has none.

**Fix.** The log is searched for the id in the item's key.

**Test.** `lost_move_of_suffixed_task_has_no_cause`.

**Cost.** None.
