# A write-off deleted a damaged store with the last copy of the written-off entry

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** The entry was never reissued, although it was intact in `pending-salvage/`.
- **Cause.** Its placeholder made the entry count as stored or archived, so the salvage skipped it.
- **Fix.** A written-off entry is needed as long as its reissue is.
- **Test.** `a_written_off_entry_is_salvaged_until_its_reissue_is_stored`, and the regression case `write_off_deletes_pending_salvage`.
- **Cost.** Not measured.
