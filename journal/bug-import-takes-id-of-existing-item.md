# An imported row took the id of a task that had been moved to its board

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A crew moved `t1` to a board, and the dispatcher then imported a row `t1` there before that arrived. The crew's task got the suffix, so its next edit of `t1` went to the imported row.

**Cause.** Of two items with one id, the lower stamp keeps the id, and [an import's stamp](bug-import-before-sync-overwrites-edits.md) is below all others.

**Fix.** For this rule an import counts with its wall time, which its stamp encodes.

**Test.** `import_takes_id_of_existing_item` and `tests/meetings/imports.rs`.

**Cost.** A device of 0.4.0 gives the id to the imported row until it is upgraded. Not measured.
