# After an upgrade, tablets no longer listed a conflict that the archive did

**Found by** an independent model tester of the fixes to clients, before they were released.

**How it showed.** One tablet had moved and then deleted a task, and another's later delete had won.

**Cause.** The [fix for a winning delete](bug-move-before-winning-delete.md) also cleared the only mark of a conflict, on the devices that replayed the repair from their journal.

**Fix.** Marks [come from repairs alone](bug-conflict-lists-differ.md), and a saved one is hidden if the move's destination contradicts it.

**Left.** A surplus mark that a device without that destination has saved under 0.4.0 stays until a user accepts the conflict.

**Test.** `upgrade_splits_conflict_lists`.

**Cost.** Not measured.
