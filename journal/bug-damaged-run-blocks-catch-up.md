# A gap in an archive's log stopped every catch-up that crossed it

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** A tablet got nothing in six meetings that all ended as complete.
- **Cause.** An archive sent a tablet to snapshots only for expired history.
- **Fix.** It also does if its log lacks a visible entry and the steps do not reach its archived cut.
- **Test.** `an_archive_that_loses_its_log_serves_snapshots_in_place_of_it`, and the regression case `damaged_run_blocks_catch_up`.
- **Cost.** Not measured.
