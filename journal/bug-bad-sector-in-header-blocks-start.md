# A bad sector in the database's header prevented every start

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** Each start ended with "Input/output error".
- **Cause.** The failed read of the header counted as a general I/O error, after which a start does not scan for bad sectors.
- **Fix.** It counts as a failed read.
- **Test.** The regression case `bad_sector_in_header_blocks_start`.
- **Cost.** Not measured.
