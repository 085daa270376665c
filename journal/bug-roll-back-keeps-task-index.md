# K5: after one failed read or write, a step was shown without its repair

**Found by** an independent model tester of new simulator seeds.

**How it showed.** After one `EIO` or a full disk during a meeting, a tablet showed 60 tasks on two boards each, or draws without the edits of their transactions. Later meetings and a restart did not correct it.

**Cause.** `Replica::roll_back` restored the state but not `task_index`. The index had already seen the unrepaired boards, so it found no difference when the step was applied again. A restart trusted the stored boards.

**Fix.** A roll-back creates the index from the flushed state, as a start does. It also resets the other values that derive from staged state: the expiry's position, the prepared transfer, the measured cache and the cache cutoff. It destructures `Replica` without `..`, so a new field must be classified. The first start on a store of an earlier release checks all tasks again, which writes the repairs that 0.4.0 skipped.

**Test.** `tests/meetings/store_failures.rs` fails each store call of a step and of a meeting in turn. The cases are `failed_read_skips_repair`, `full_disk_skips_repair` and `upgrade_writes_skipped_repair`.

**Cost.** The index is built again after each roll-back. Not measured.
