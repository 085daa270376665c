# An item that was created with the text of a suffixed id hid the suffixed item

**Found by** an independent model tester of the clients.

**How it showed.** An export with `1~xxxxxxxx` was imported on a tablet that lacked that task. Afterwards two items had that id on every device, and the original could be neither read nor edited.

**Cause.** `assign_suffixes` compared only slots with equal keys' ids, and `get_slot` preferred the literal one.

**Fix.** An item whose own id is taken by another's suffix gets a suffix too, and is listed as `duplicate_id`. Boards that are read from the store or joined from pieces apply the same rule.

**Test.** `imported_suffix_hides_task`.

**Cost.** Not measured.
