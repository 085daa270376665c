# After a rebuild, a full disk deleted the last copy of an entry in custody

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** The tablet's own saved draw, which followed that entry, waited for a write-off.
- **Cause.** Custody covers visible entries, and a rebuild restarts the visible cut. The entry then counted as optional relay data.
- **Fix.** A full disk keeps the unarchived causal past of the tablet's own entries and of those on its boards, visible or not.
- **Test.** `a_full_disk_keeps_the_past_of_a_rebuilt_tablets_joining_board`, and the regression case
  `full_disk_drops_custody_after_rebuild`.
- **Cost.** A full disk can free less. Not measured.
