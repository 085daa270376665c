# A damaged tablet without free space did not start

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Each start failed with "the disk is full".
- **Cause.** The reserve moved to `salvage/` with the damaged store, and nothing released either.
- **Fix.** The rebuild deletes that reserve. If two stores still do not fit, a tablet reads the entries into memory and deletes the
  damaged store first. A full disk also deletes a tablet's `quarantine/`.
- **Test.** The regression cases `damaged_tablet_on_full_disk` and `tablet_rebuild_on_full_disk`.
- **Cost.** Not measured.
