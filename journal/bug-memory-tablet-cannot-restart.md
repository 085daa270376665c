# A tablet without a database did not start on a full disk

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A tablet was rebuilt in memory and deleted its damaged store. With 0 free bytes, its next start failed.

**Cause.** A rebuild replaces the first page of the damaged database, also of a missing one, before it can fall back to memory.

**Fix.** Without a database and a write-ahead log, it writes no page and reads no row. With a log, it goes on if the page does not fit, and reads the log's pages without SQLite.

**Test.** `memory_tablet_cannot_restart` and `missing_database_with_log_cannot_start`.

**Cost.** None.
