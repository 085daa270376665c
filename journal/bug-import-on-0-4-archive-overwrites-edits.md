# The new command imported through a lagging archive of 0.4.0, and overwrote an edit

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** The archive reported missing transactions. The command only warned, and its create reverted a field.

**Cause.** The command relied on `is_import`, which a node of 0.4.0 ignores.

**Fix.** If the archive misses transactions and its API description lacks `is_import`, the command refuses to create items on existing boards.

**Test.** `import_on_0_4_archive_overwrites_edits`.

**Cost.** One more request on an archive that misses transactions.
