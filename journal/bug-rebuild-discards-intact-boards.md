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

## Damage that a start finds

- **Symptom.** Joined boards were `joining` until a meeting, and a board that the tablet had created could block that join (K59).
- **Cause.** Those boards came from snapshots, so the log does not determine them, and only the database had them.
- **Fix.** Each flush of a tablet appends the changed slots and the growth of the cuts to the file `board-mirror`. A rebuild continues from its last whole update, as a
  running node does from memory. A damaged write-ahead log that has lost received data causes a rebuild too. A second copy of the state row alone would have left
  damage to a board's row, to the journal or to the whole file.
- **Test.** `joined_board_unavailable_after_rebuild`, `rejoin_blocked_by_created_board`, `rejoin_blocked_by_written_board` and `tests/node/board_mirror.rs`. The model test also rebuilds tablets from it.
- **Cost.** The file, and a third sync for a commit that follows received data. The median of 400 sequential HTTP commits was 1.4 to 2.0 ms, against 1.7 ms before
  (two runs each, overloaded machine). With 720,000 writers the file has 16.9 MB of a 25.4 MB directory, and a start that rebuilds from it takes 1.0 s (one run).
