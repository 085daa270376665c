# One damaged byte in an interior page discarded an archive's whole log

**Found by** an independent tester of the operator's tools.

**How it showed.** After a flipped byte in the root page of `blocks`, the rebuild of the only archive salvaged none of 100 intact, archived transactions.

**Cause.** The salvage read rows through SQLite, which reaches a leaf only through the pages above it.

**Fix.** The salvage then also reads every committed page itself, including those in the write-ahead log, and takes the blocks and commit records that the tables lacked. Their checksums verify them. SQLite's `sqlite_dbpage` would do the same, but the bundled build does not have it.

**Test.** `damaged_root_page_discards_archive_log`, and `a_damaged_root_page_hides_no_entry_from_a_salvage` in store/tests.rs.

**Cost.** A rebuild reads the damaged file once more. Not measured.
