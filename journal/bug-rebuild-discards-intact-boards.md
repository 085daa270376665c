# A rebuild discarded boards that the running node had intact

- **Found by** an independent model tester of storage. The manual listed it as a limit.
- **Symptom.** Damage anywhere outside a run of entries, even in old history, left a tablet's boards `joining`, and an archive's boards
  without all that followed the lost entries.
- **Cause.** A rebuild always started from an empty state.
- **Fix.** A running node writes its last flushed state and boards to the new store, with an empty log that the salvage then fills. An
  archive whose log has a gap tells a stale tablet to take snapshots, and a tablet asks again for lost unarchived entries also without
  relaying.
- **Test.** `a_tablet_that_loses_its_log_keeps_its_boards_and_regains_custody`,
  `an_archive_that_loses_its_log_serves_snapshots_in_place_of_it` and
  `a_store_that_is_removed_under_a_node_is_rebuilt_with_its_boards_and_log`.
- **Cost.** Not measured.

If a start cannot load the state, joined boards are still `joining` until a meeting. They came from snapshots, so the log does not determine
them, and keeping them would take a second copy of every save point and of all received entries.

The regression case `joined_board_unavailable_after_rebuild` shows what remains open, as an expected failure.
An independent tester judged that this does not show a fix to be impossible: a second copy of the state row could be combined with the intact
rows of the boards. That has not been tried.
