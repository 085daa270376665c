# An import counts a tablet's additions twice, if `add` began the counter

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A tablet began a counter with `add`, and its export was imported on an archive before its transactions arrived. Every device showed twice the count, as with 0.4.0.

**Cause.** Such a counter has no initial value, so the import's counts, although its create has lost. That value already includes the additions.

**Fix.** Open. Two attempts were undone, and testers of the fixes found each fault:

1. Removing the initial values of an import that loses turned a count of 37 into -3 when the other create came a day later.
2. Ignoring them on reading, if the item is older than the import, did the same to a counter that only the import has. It also changed a flag of the slot that the codec's checksum covers, so 0.4.0 could not join the board.

A third attempt gave the counter an initial value: an `add` that begins a counter also wrote an entry with a create of the value 0, whose stamp beats later imports. It passed all three cases below, and was undone for two faults on real nodes:

- An archive imported 5. Afterwards a tablet whose clock was an hour behind the archive's created the supply and added 5. The archive showed 5 instead of 10, so a saved count was lost.
- The tablet's history listed a `create` that nobody had made.

No rule is right for a file that only has the count. The first fault and this bug give each device the same requests at the same clock readings, and differ only in their real order. One needs 10, and the other 5. See [the same argument for fields](bug-import-before-sync-overwrites-edits.md). An export that named the transactions which it includes would tell them apart. That was not tried, and would not help a typed sheet or an export of 0.4.0.

A counter keeps only the sum of its additions, so no device can tell those before the import from those after it. Sync the tablet before importing its export, or correct the count.

**Test.** `import_doubles_added_counter` is expected to fail. `later_create_zeroes_imported_count` and `voided_import_count_blocks_join_on_0_4` show the faults of the attempts.

**Cost.** None.
