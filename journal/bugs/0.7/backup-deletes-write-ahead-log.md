# A backup deleted the write-ahead log of an empty database file

**Found by** a tester, on real nodes.

**Showed as** an archive that lacked a transaction which it had confirmed. Its `store.db` had the length 0, and a backup had failed before the next start.

**Cause.** SQLite deletes the write-ahead log of an empty file, also on a read-only connection. The start and the rebuild guard against that, and `DatabaseSnapshot::begin` did not.
The tester also saw a backup succeed without any `store/`: the verification created an empty database, and a mirror of 0.4.0 has no commit count that would reveal that.

**Fix.** A backup opens no connection to a file without a whole first page. It fails if there is a mirror with records and no database.

**Test.** `safety/backup_deletes_write_ahead_log` and `safety/backup_without_database_succeeds`.

**Cost.** None.
