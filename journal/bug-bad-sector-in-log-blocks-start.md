# A bad sector in the write-ahead log or in `commit-count` failed every start

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The node did not start, so nothing could be read or uploaded.
- **Cause.** Only `store.db` was scanned for bad sectors.
- **Fix.** The log is cut at its first bad sector, and recovered like any damaged log. An unreadable `commit-count` counts as missing,
  and the mirror is read around its bad sectors.
- **Test.** The regression case `bad_sector_in_log_blocks_start`.
- **Cost.** Not measured.
