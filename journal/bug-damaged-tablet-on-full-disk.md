# A damaged tablet without free space did not start

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Each start failed with "the disk is full".
- **Cause.** The reserve moved to `salvage/` with the damaged store, and nothing released either.
- **Fix.** The rebuild deletes that reserve. If two stores still do not fit, a tablet starts with what the mirror has, and copies the
  other entries once it has space. If not even those fit, it builds the same store in memory, which refuses every write with
  `storage_full`. It reads, answers repeated requests and uploads from there, and repeats the rebuild as soon as the disk has space.
- **Test.** The regression cases `damaged_tablet_on_full_disk`, `tablet_rebuild_on_full_disk`, `damaged_tablet_without_reserve` and `joined_board_on_damaged_full_disk`.
- **Cost.** Until then, memory for a second copy of the boards, the mirror's entries and the unarchived ones. Not measured.

An archive [does the same](bug-rebuild-needs-free-space.md) if its whole store fits in memory.
