# K12: a rebuild discarded intact entries and reported success

- **Found by** independent model testers of storage and of field use.
- **Symptom.** An archive was empty after a rebuild that lacked space, had one failed read, or had one wrong byte in the header. A
  damaged tablet without free space did not start.
- **Cause.** `Full` ended the salvage as a success, and every error of the damaged store read as "no rows". Long steps over damaged
  pages also passed intact rows.
- **Fix.** A row is skipped only if it is damaged or on a bad sector. Any other error fails the start and keeps `salvage/`, and so does
  a full disk on an archive. The header and the schema are replaced before reading, the old reserve is freed, and a long step is
  retraced. A tablet without space for two stores
  copies the entries later.
- **Test.** `a_damaged_first_page_hides_no_entry_of_an_archive`, and the regression cases `archive_rebuild_on_full_disk`,
  `archive_rebuild_on_small_disk`, `failed_read_during_rebuild` and `tablet_rebuild_on_full_disk`.
- **Cost.** Not measured.
