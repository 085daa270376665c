# A damaged tablet without free space did not start

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Each start failed with "the disk is full".
- **Cause.** The reserve moved to `salvage/` with the damaged store, and nothing released either.
- **Fix.** The rebuild deletes that reserve. If two stores still do not fit, a tablet starts with what the mirror has, and copies the
  other entries once it has space. If not even the mirror's entries fit, it does not start until space is freed: the only other source
  of space is the damaged store, and deleting that first lost entries.
- **Test.** The regression cases `damaged_tablet_on_full_disk` and `tablet_rebuild_on_full_disk`.
- **Cost.** Not measured.

The regression case `damaged_tablet_without_reserve` shows what remains open, as an expected failure.
An independent tester judged that a fix is not shown to be impossible. The reserve [has space for the mirror](bug-archived-mirror-blocks-rebuild.md), so
the bug needs a reserve that writes have used up, or a mirror beyond its limit. A second reserve for rebuilds alone has not been tried.
