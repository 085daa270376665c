# A damaged unarchived entry was not fetched again without relaying

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** Once its author was lost, the archive held back the tablet's later edits for good.
- **Cause.** The stream `CUSTODY` asked only during a rebase.
- **Fix.** It also asks for the visible, unarchived entries that the log lacks.
- **Test.** `a_tablet_that_loses_its_log_keeps_its_boards_and_regains_custody`, and the regression case
  `damaged_custody_entry_is_not_fetched`.
- **Cost.** Not measured.
