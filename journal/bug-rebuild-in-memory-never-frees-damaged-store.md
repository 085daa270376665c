# A rebuild in memory never freed the damaged store

- **Found by** an independent model tester of the storage fixes, before any release had them.
- **Symptom.** A damaged tablet whose boards exceeded its reserve refused every write until an operator freed space, although an archive had all that `salvage/` held.
- **Cause.** Only a store on disk could delete the damaged one.
- **Fix.** If the damaged store has no entry that the tablet must keep and the mirror lacks, the rebuild deletes it and tries the disk again.
  With such an entry, which includes unarchived relay data, the tablet still only reads and uploads until space is freed.
- **Test.** The regression case `rebuild_in_memory_never_frees_damaged_store`.
- **Cost.** Not measured.
