# One wrong byte in the database's first page discarded an archive's log

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The rebuild reported success with none of 50 intact entries.
- **Cause.** The salvage read through the damaged header and schema, and took their errors for empty tables.
- **Fix.** The first page is the same in every store, so the salvage writes a new one before it reads.
- **Test.** `a_damaged_first_page_hides_no_entry_of_an_archive`, and the regression case `damaged_header_discards_archive_log`.
- **Cost.** Not measured.
