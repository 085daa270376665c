# K24: after a rebuild, a tablet evicted the second copy of an archive's entries

- **Found by** an independent model reviewer of the design.
- **Symptom.** The later loss of the archive's disk lost an `archived` transaction.
- **Cause.** `pinned_dots` was only in the state, which the rebuild discarded.
- **Fix.** The pinned ranges are mirrored, and restored before the entries are salvaged.
- **Test.** `a_rebuilt_tablet_still_keeps_the_second_copy_of_an_archives_entry`, and the regression case
  `rebuild_unpins_archive_entries`.
- **Cost.** Not measured.
