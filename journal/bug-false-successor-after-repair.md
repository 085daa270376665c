# A task of 0.3.0 was taken for a namesake of itself, and showed an overwritten value

**Found by** the audit's `disk-full` campaign from 0.3.0 (1 of 10 runs of seed 1), replayed by the model engineer for storage.

**How it showed.** A tablet showed a task with a value that an edit on one of its boards had overwritten, and did not list it as pending (I12).

**Cause.** The task had returned to a board that still had its forwarding record. The mover concluded from the location keys that the task had never been there, so that the record belonged to another item,
and gave the task a [successor](upgraded-tasks.md). But a repair removes the keys that it settles. Concurrent edits of the old task then reached the successor only through a later repair.

**Fix.** That conclusion counts only where the device stores a second create of the id. A task whose id no other item has had never gets a successor.

**Test.** `tests/items/successors.rs`: 7 of its 3,000 seeds fail without the fix.

**Cost.** If one transaction of 0.3.0 created two items with one id, and the mover stores neither the other's first board nor the board to which it went, the two can share a slot.
