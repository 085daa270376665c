# Relay data kept the causal past of a tablet's edits in its damaged store

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** After a rebuild on a full disk, complete meetings delivered neither one small entry nor the draw that followed it.
- **Cause.** The salvage copied nothing until all unarchived entries fit, relay data included.
- **Fix.** If they do not all fit, it copies the own and pinned entries, those on the tablet's boards, and their causal past.
- **Test.** The regression case `relay_data_blocks_pending_salvage`.
- **Cost.** Not measured.
