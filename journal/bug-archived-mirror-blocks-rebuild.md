# A damaged tablet with a long mirror did not start on a full disk

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** With 2 MB of own transactions and an unused reserve, each start failed. An earlier change had hidden that: it cut the own
  transactions of `tablet_rebuild_on_full_disk` from 100 to 10, and freed space before the check.
- **Cause.** A rebuild must store the mirror's entries before the node starts, but the reserve's size did not depend on the mirror.
- **Fix.** The reserve has space for them, also while the node is stopped. A tablet whose rebuild ends on a full disk deletes `quarantine/`
  at once.
- **Test.** The regression cases `archived_mirror_blocks_rebuild` and `tablet_rebuild_on_full_disk`, which has its original workload and
  check again.
- **Cost.** The reserve grows by up to the mirror's size plus 6 MiB, within its limit of 64 MiB. A stopped tablet with a database of 8.1 MB
  and a mirror of 2.0 MB has a reserve of 5.6 MB instead of 1.5 MB.
