# A tablet without a database did not start on a full disk

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A tablet was rebuilt in memory and deleted its damaged store. With 0 free bytes, its next start failed.

**Cause.** A rebuild replaces the first page of the damaged database, also of a missing one, before it can fall back to memory.

**Fix.** Without a database and a write-ahead log, it writes no page and reads no row.

**Left.** With a write-ahead log, it still needs that page. 0.4.0 does not start either.

**Test.** `memory_tablet_cannot_restart`. `missing_database_with_log_cannot_start` is an expected failure.

**Cost.** None.
