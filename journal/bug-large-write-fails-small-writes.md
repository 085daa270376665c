# A write that did not fit on the disk failed the small writes of its group

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** With 600 kB free, about half of the draws beside a write of 1 MB got `storage_full`.
- **Cause.** A group was retried and refused only as a whole.
- **Fix.** After a last `Full`, each write of the group runs alone.
- **Test.** The regression case `large_write_fails_small_writes`.
- **Cost.** Not measured.
