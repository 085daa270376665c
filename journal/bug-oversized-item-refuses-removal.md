# K89: an oversized item refused the removal of a field

**Found by** an independent model tester of items.

**How it showed.** Removing a text of 4 bytes failed with `limit_exceeded`.

**Cause.** `measure_size` counted a tombstone as 8 bytes.

**Fix.** A tombstone counts only its name.

**Test.** `oversized_item_refuses_removal`.

**Cost.** None.
