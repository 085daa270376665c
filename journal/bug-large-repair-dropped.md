# K28: a repair above 8 MiB was dropped

**Found by** an independent model tester of limits and load.

**How it showed.** After 12 concurrent edits of 1,000 long field names, a task stayed on two boards.

**Cause.** A repair listed every field name on each of its boards.

**Fix.** Above 256 KiB a repair is sparse: each board gets only the keys and names that change its slot, within budgets that fit an entry. What remains keeps the slot due, and further repairs in the same step carry it. It is divided by fields and not by boards, since each entry must reach every board whose key it settles.

**Test.** `large_repair_is_dropped`. `repair_model.rs` runs every workload with only sparse repairs too.

**Cost.** Not measured.
