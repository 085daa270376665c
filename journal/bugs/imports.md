# Import and export

The parser guessed a file's layout, and an import competed with ordinary writes by its stamp.

## export-drops-closed

**The import of an export gave a closed board as open.**

**Found by** an independent model tester of field use.

**How it showed.** The imported board accepted edits.

**Cause.** Neither format had that property.

**Fix.** The `board_id` of a closed board ends in `:closed`. The import creates such a board under a request id that has a hash of its name and item ids, and closes only a board of that request, once, after its items. A later run skips the board if the tablet has left it since. A first fix with a `board_closed` column was undone: it closed a live board of the same name, dropped a field with that name, and could not be repeated.

**Test.** `import_reopens_closed_board`. `import_closes_live_board`, `import_drops_board_closed_field` and `repeated_import_fails_on_closed_board` guard against the faults of the first fix.

**Cost.** Release 0.4.0 refuses an export with a closed board, until `:closed` is removed.

## export-of-long-suffixed-id

**An export was refused if a suffix took an id above 256 bytes.**

**Found by** an independent model tester of the clients.

**How it showed.** Two tasks with one id of 250 bytes met on a board, and the import of its export wrote nothing.

**Cause.** The export has the id with its suffix, and a create allows 256 bytes.

**Fix.** The import replaces the end of such an id with a hash of it, and warns. A repeated import finds the item under either id. The whole id cannot be kept, because the encoding of a slice, which 0.4.0 shares, limits an id to 256 bytes.

**Test.** `export_of_long_suffixed_id` and `ids_that_a_suffix_takes_above_the_limit_are_imported_once`.

**Cost.** That item has another id than in the export.

## export-omits-board-name

**K85: a board that was created during an export had no name in it.**

**Found by** an independent model tester of the clients.

**How it showed.** Its rows had only a `board_id`.

**Cause.** Names were read before the snapshot.

**Fix.** `POST /v1/read` with `include_properties` gives them from the same view.

**Test.** `export_omits_board_name`.

**Cost.** Not measured.

## export-truncates-linked-file

**K84: a failed export through a symbolic link destroyed the earlier export.**

**Found by** an independent model tester of the clients.

**How it showed.** 4,096 of 44,910 bytes remained.

**Cause.** A link was written in place, like a device.

**Fix.** The export follows the link, and replaces its target when complete.

**Test.** `failed_export_truncates_linked_file`.

**Cost.** Not measured.

## export-with-repeated-id-is-refused

**K83: an export with one id on two boards could not be imported.**

**Found by** an independent model tester of the clients.

**How it showed.** The import said that a move would merge the two tasks.

**Cause.** That rule predates births.

**Fix.** Both are imported, with a warning. An item that has its own row is not also taken for the moved task of another row.

**Test.** `export_with_repeated_id_is_refused`, and `tests/cli/import.rs`.

**Cost.** Not measured.

## import-accepts-other-rounded-notations

**An import accepted the rounded ids `1E+17` and `1.23457e+17`.**

**Found by** an independent model tester of the clients.

**How it showed.** They became item ids without a warning.

**Cause.** The check required a fraction and an upper-case `E`.

**Fix.** Both are errors in the item column. In a field they give a warning that names the rounding, and no error, because programs write real numbers that way and 0.4.0 imports them.

**Test.** `every_notation_of_a_rounded_id_is_reported`.

**Cost.** Not measured.

## import-accepts-rounded-identifier

**An import stored a rounded id without an error.**

**Found by** an independent model tester of the clients.

**How it showed.** `1.23457E+17` passed if its column also had `0412`.

**Cause.** Only columns of numbers were checked.

**Fix.** Every column without a declared type is.

**Test.** `import_accepts_rounded_identifier`.

**Cost.** Not measured.

## import-before-sync-overwrites-edits

**An import on a device that had not received an item overwrote its edits.**

**Found by** the model fixer of the clients, while fixing the case of a refilling archive.

**How it showed.** Two devices imported one sheet. The later import reverted edits, moved a task back, revived a deleted one and reset a count.

**Cause.** Concurrent creates of one id on one board are one item, and the later stamp won. No check can help, since the device does not know of the other create.

**Fix.** An import's creates write a stamp in the first 513 seconds of 1970, which falls with the wall time, so every ordinary write and every earlier import wins. They carry it as the operation's own stamp, as writes from a slow clock do. So no format changes, 0.4.0 merges their fields and locations alike, and history shows the true time. An archive that misses transactions now warns, and no longer refuses.

**Test.** `import_before_sync_overwrites_edits`, `import_merges_alike_on_0_4`, `tests/meetings/imports.rs` and a mutant. `import_adds_field_to_unseen_item` is an expected failure.

**Cost.** In one run, a join of 3,000 imported tasks received 22,575 bytes, against 22,392 on af3749c. After 1,000 edits and moves it was 9,989 against 9,068. The builds also differ in other fixes. A field that the existing item has never had is added. A row on the board to which an unseen task has moved is a second task, listed as `duplicate_id`.

**The added field has no fix.** Device A creates the task with `status`. Device B imports a row with `status` and `crew`, at a clock reading an hour after A's. Then they meet.

1. A's create came first. The item existed, so the import must not change it: it has no `crew`.
2. The import came first, and B's clock is ahead. It created the item and saved `crew`. The fields of concurrent creates merge, and no promise depends on clocks: the item has `crew`.

In both histories each device gets the same requests at the same clock readings, and no message passes between the two writes. So any implementation ends both in one state, which is wrong for one of them. Keeping the field loses nothing, whereas dropping it loses a saved value.

**In 0.6.0,** see [the import layer](../decisions/import-layer.md).

## import-creates-row-of-totals

**An import created items from rows of totals.**

**Found by** an independent model tester of the clients.

**How it showed.** `Total,2,42` under `board,item,count`, and `Total,,$1200` under `item,title,cost`, became items without a warning.

**Cause.** The label counted only in the item cell if that had text, and only plain numbers counted as sums.

**Fix.** A label before a row count is a total, and amounts and durations count as numbers. A row that fits only in part, such as `Total,hose,42`, can be an item of a board `Total` in an export, so it is imported with a warning. An export escapes numeric ids and ids with a label, so neither new rule drops one of its rows.

**Test.** `import_creates_row_of_totals`, `totals_with_row_counts_and_amounts_are_ignored` and `ambiguous_totals_are_imported_with_a_warning`.

**Cost.** A typed item `Total` whose only values are amounts needs an apostrophe, as the warning says. Time is not measured.

## import-doubles-added-counter

**An import counts a tablet's additions twice, if `add` began the counter.**

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A tablet began a counter with `add`, and its export was imported on an archive before its transactions arrived. Every device showed twice the count, as with 0.4.0.

**Cause.** Such a counter has no initial value, so the import's counts, although its create has lost. That value already includes the additions.

**Fix.** Open. Two attempts were undone, and testers of the fixes found each fault:

1. Removing the initial values of an import that loses turned a count of 37 into -3 when the other create came a day later.
2. Ignoring them on reading, if the item is older than the import, did the same to a counter that only the import has. It also changed a flag of the slot that the codec's checksum covers, so 0.4.0 could not join the board.

A third attempt gave the counter an initial value: an `add` that begins a counter also wrote an entry with a create of the value 0, whose stamp beats later imports. It passed all three cases below, and was undone for two faults on real nodes:

- An archive imported 5. Afterwards a tablet whose clock was an hour behind the archive's created the supply and added 5. The archive showed 5 instead of 10, so a saved count was lost.
- The tablet's history listed a `create` that nobody had made.

No rule is right for a file that only has the count. The first fault and this bug give each device the same requests at the same clock readings, and differ only in their real order. One needs 10, and the other 5. See [the same argument for fields](imports.md#import-before-sync-overwrites-edits). An export that named the transactions which it includes would tell them apart. That was not tried, and would not help a typed sheet or an export of 0.4.0.

A counter keeps only the sum of its additions, so no device can tell those before the import from those after it. Sync the tablet before importing its export, or correct the count.

**Test.** `import_doubles_added_counter` is expected to fail. `later_create_zeroes_imported_count` and `voided_import_count_blocks_join_on_0_4` show the faults of the attempts.

**Cost.** None.

**In 0.6.0,** see [the import layer](../decisions/import-layer.md).

## import-drops-lines-below-separator

**An import dropped the lines between `sep=;` and the header without a warning.**

**Found by** an independent model tester of the clients.

**How it showed.** A row above the header was missing, and nothing said so.

**Cause.** A first line `sep=` turned off the warning about all lines above the header.

**Fix.** Only that line and blank lines are exempt.

**Test.** `a_preamble_is_ignored_with_a_warning`.

**Cost.** Not measured.

## import-duplicates-existing-item

**K82: an import created an existing item again.**

**Found by** an independent model tester of the clients.

**How it showed.** A task was exported with its suffix, moved, and imported again. Of `Hose` and `HOSE`, only one row matched the existing `hose`.

**Cause.** Rows were indexed by their exact text, one for each key.

**Fix.** An item matches every row that it may be, by the folded id without a suffix. An id has a suffix only if its board in the file also has the stem: a second tester found that the first form of this fix skipped ids such as `patrol~20260802`.

**Test.** `import_duplicates_suffixed_task`, `import_misses_second_spelling`, `import_skips_ids_with_date_suffix`.

**Cost.** Not measured.

## import-ignores-board-name-beside-id

**An import ignored a board name that differed from that of the row's `board_id`.**

**Found by** an independent model tester of the clients.

**How it showed.** A copied row of an export named Division B, and its task was created on Division A without a warning.

**Cause.** A known id was used without a comparison of the names.

**Fix.** A warning names the board that the id selects. The id still decides: an export, a rename and a new board with the old name give the same file and the same boards, and there the id is right.

**Test.** `import_ignores_board_name_beside_id` and `a_board_id_overrides_another_name_with_a_warning`.

**Cost.** An export from before a rename gives the warning too.

## import-into-closed-board

**K81: an import with a closed board wrote part of the file.**

**Found by** an independent model tester of field use.

**How it showed.** `--dry-run` passed, and the import failed after 7 of 8 rows.

**Cause.** The check ignored `closed`.

**Fix.** A row that would be created on a closed board refuses the file.

**Test.** `import_into_closed_board`.

**Cost.** Not measured.

## import-misreads-decimal-mark

**K67: an import stored the count "2,000" as 2.**

**Found by** an independent model tester of field use, and its second form by one of the clients.

**How it showed.** The list `3,4` in another column divided a count by 1,000. In its own column it multiplied 40 frequencies by 1,000.

**Cause.** One cell chose the decimal mark for the whole file, without a warning.

**Fix.** An ambiguous number is read silently only with `--decimal-mark`, with a point in a comma-separated file that nothing contradicts, or if its own column has a cell with both marks. A likely mark gives a warning, and a doubtful one an error. A count is never taken to end in three zero decimals.

**Test.** `import_divides_count_by_1000`, `import_multiplies_column_by_1000`, and `tests/cli/import.rs`.

**Cost.** Some files that were read correctly now need `--decimal-mark`.

## import-misreads-doubled-byte-order-mark

**A second byte order mark hid the first column from an import.**

**Found by** an independent model tester of the clients.

**How it showed.** The column `board` was read as a field.

**Cause.** Only one mark, at the start of the file, was removed.

**Fix.** All marks at the start of the file or of a header are removed, also below a line `sep=,`.

**Test.** `unambiguous_files_give_no_warning`.

**Cost.** Not measured.

## import-misreads-second-header

**K80: two concatenated exports were imported into the wrong fields.**

**Found by** an independent model tester of field use.

**How it showed.** The second header became an item, as did an equal one with quotes after a byte order mark.

**Cause.** Only an identical header was recognized.

**Fix.** A row with the names of the item and board columns is a header. If it differs from the first, the file is refused. That applies in any letter case, except in a file that starts as an export does: an export can have the row `Board,Item`, so there it is an item, with a warning.

**Test.** `import_concatenated_exports`, `clients_work_with_release_0_4`, and `tests/cli/import.rs`.

**Cost.** Not measured.

## import-misses-subtotals-and-filters

**Open: an import misses some subtotals and filter lines.**

**Found by** an independent model tester of the fixes of imports.

**How it showed.** `B Total,1,5` created a board. `Item,(All)` above the header, or a setting above a header with year columns, gave wrong items.

**Cause.** A row count of 1 marks a total only beside a matching `count`. A line that starts with `Item` is the header at once.

**Fix.** None, and no code was tried.

**Test.** The expected failures `import_creates_subtotals_after_single_row` and `import_takes_filter_line_as_header`.

**Cost.** None.

## import-on-0-4-archive-overwrites-edits

**The new command imported through a lagging archive of 0.4.0, and overwrote an edit.**

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** The archive reported missing transactions. The command only warned, and its create reverted a field.

**Cause.** The command relied on `is_import`, which a node of 0.4.0 ignores.

**Fix.** If the archive misses transactions and its API description lacks `is_import`, the command refuses to create items on existing boards.

**Test.** `import_on_0_4_archive_overwrites_edits`.

**Cost.** One more request on an archive that misses transactions.

## import-on-refilling-archive

**An import on a refilling archive overwrote later edits.**

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A restored archive showed a board without its items. An export was silently empty, and an import created them again with later stamps.

**Cause.** Neither read the archive's `missing_count`.

**Fix.** Both warn, and [an import's creates lose](imports.md#import-before-sync-overwrites-edits) to the writes that it has not seen.

**Test.** `import_on_refilling_archive`, `import_on_lagging_archive`.

**Cost.** Not measured.

## import-overwrites-tablet-item

**An import on a restored archive overwrote the edit of an item that a tablet had created.**

**Found by** an independent model tester of the fixes to items.

**How it showed.** A tablet imported an item and edited it. The same import on a restored archive warned, created the item again, and overwrote the edit on every device.

**Cause.** [The first fix](imports.md#import-on-refilling-archive) was narrowed to an archive that misses its own transactions, so that one which is behind another could import. Its test was changed to match, which weakened it. Any device's missing transaction can have created the item.

**Fix.** [An import's creates lose](imports.md#import-before-sync-overwrites-edits) to the writes that it has not seen. That replaced a refusal on every archive that misses a transaction, which also kept an interrupted import from adding the rest.

**Test.** `import_on_refilling_archive_overwrites_tablet_item`, which restores the original trigger, and `import_on_lagging_archive`.

**Cost.** See that fix.

## import-pairs-left-board-with-namesake

**A tablet refused a file with the namesake of a closed board that it had imported.**

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** The tablet had imported a closed board, and left it. A later file also had an open board of that name. Each attempt failed with "this device does not store board".

**Cause.** Boards of one name are paired by their items, which a tablet cannot read on a board that it has left. So it paired them in the order of the file.

**Fix.** A closed board of the file is first paired with the board that an import has created for it, by its request id.

**Test.** `import_pairs_left_board_with_namesake`.

**Cost.** Two more requests for each closed board of an export. Not measured.

## import-refuses-name-of-active-board

**An import refused the name of an active board that an unstored board also has.**

**Found by** an independent model tester of the clients.

**How it showed.** A tablet stored one of two boards named `North`. An import of rows for `North` failed with "2 boards are named", as with 0.4.0.

**Cause.** The import resolved the name among all known boards, although it can write only to stored ones.

**Fix.** Of several boards with the name, it uses the only one that the device stores or joins.

**Test.** `import_refuses_name_of_active_board`.

**Cost.** None.

## import-rules-match-valid-rows

**Three new rules of the import matched valid rows.**

**Found by** an independent model tester of the fixes of imports.

**How it showed.** `SUM,ENG 51` was ignored as a total. The header `Type:,Item` was dropped with its rows if a later line had a cell `Item`. The id `1e++17` was refused.

**Cause.** Any three capitals counted as a currency, any name with a colon as a setting, and an exponent could have a second sign.

**Fix.** Twelve codes are currencies. A name with a colon is a setting only if no item can lie between it and the later header. An exponent has only digits.

**Test.** `import_drops_item_with_call_sign` and `import_drops_rows_below_colon_header`.

**Cost.** A total in another currency is imported, with a warning.

## import-skips-deleted-moved-task

**An import did not restore a deleted task that had moved.**

**Found by** an independent model tester of the clients.

**How it showed.** A task was moved, exported and deleted. The import skipped its row as "moved to another board".

**Cause.** A delete is written only to the task's last board. The import took the forwarding record on an earlier one for a live task.

**Fix.** A snapshot follows each departure through the active boards, and lists those that end in a delete as `deleted_departures`. The import ignores these. It still skips a task whose path leads through a board that the device does not store.

**Test.** `import_skips_deleted_moved_task`.

**Cost.** With `include_departures`, one look-up for each move of a departed task. Not measured.

## import-takes-id-of-existing-item

**An imported row took the id of a task that had been moved to its board.**

**Found by** an independent model tester of the clients, who read the fix of imports.

**How it showed.** A crew moved `t1` to a board, and the dispatcher then imported a row `t1` there before that arrived. The crew's task got the suffix, so its next edit of `t1` went to the imported row.

**Cause.** Of two items with one id, the lower stamp keeps the id, and [an import's stamp](imports.md#import-before-sync-overwrites-edits) is below all others.

**Fix.** For this rule an import counts with its wall time, which its stamp encodes.

**Test.** `import_takes_id_of_existing_item` and `tests/meetings/imports.rs`.

**Cost.** A device of 0.4.0 gives the id to the imported row until it is upgraded. Not measured.

## import-takes-preamble-as-header

**An import took the line `Sorted by,Item` for the header.**

**Found by** an independent model tester of the clients.

**How it showed.** A sheet of two columns gave the tasks `40`, `2` and `Count` without a warning. A wider one was refused with an error about another line.

**Cause.** The first line with an item column and a second name was the header.

**Fix.** A line of a key and `Item` gives way to a later header if the key is that of a setting or ends with a colon, or if the next record is a header with more names or a second role and has rows below it. In any other case a row with the title `Item` looks the same, so the first line stays the header, and a warning or the error names both lines.

**Test.** `import_takes_preamble_as_header`, `a_preamble_is_ignored_with_a_warning` and `an_ambiguous_header_is_named_and_drops_no_row`.

**Cost.** A valid file whose first column is a field can give that warning if a cell in its first 50 lines is `Item`. Time is not measured.

## interrupted-import-duplicates-board

**An interrupted import created a board twice.**

**Found by** an independent model tester of the clients.

**How it showed.** The first run's request arrived after the second run had read the directory.

**Cause.** The request had no `request_id`.

**Fix.** Request ids follow from the board's name and a counter, which skips the boards that the directory already has.

**Test.** `interrupted_import_duplicates_board`.

**Cost.** Not measured.

## last-change-misses-later-import

**`last_change` named a move, although a later import had added a field.**

**Found by** an independent model tester of the clients.

**How it showed.** The field came by a repair from a board that the tablet does not store.

**Cause.** A write with a lower stamp than the last logged one counted as earlier, and an import's stamp is below all others.

**Fix.** The comparison uses the import's wall time, so the answer is `null` there.

**Test.** `last_change_misses_later_import`.

**Cost.** None.

## oversized-item-cannot-be-imported

**An export with an item above the size limit cannot be imported.**

**Found by** an independent model tester of the clients.

**How it showed.** Concurrent edits took one task to 600 kB. The import of its export names that line, and imports nothing.

**Cause.** An import is a local write, and the limits on an item apply to those.

**Fix.** The export ends the `board_id` of such a row with `:oversized`. The import sends it with `allow_oversized=true`, which lifts the three limits on one item and allows a transaction of 4 MiB. Every other row and write keeps the limits. No format changes: tablets of 0.4.0 received and joined a board with a create of 4 MB, one of 290,000 fields and one of 290,000 counters.

**Test.** `export_of_oversized_item_is_refused`, `oversized_items_round_trip` and `tests/meetings/imports.rs`.

**Cost.** One more parameter of the API. Each row of that board has a `board_id`. An item above 4 MiB, which takes at least eight concurrent writers, is still a bad row.

## reset-clock-counts-as-import

**A write from a clock that was reset to 1970 counted as an import.**

**Found by** the audit of mixed releases.

**How it showed.** In 2 of about 20 runs of `mixed-releases`, devices of 0.4.0 and 0.5.0 gave the plain id to different ones of two items.

**Cause.** [Imports](imports.md#import-takes-id-of-existing-item) had every stamp of the Unix seconds 1 to 256. A create in those seconds was read as an import of a much later year.

**Fix.** Imports have counters that no ordinary stamp of those seconds has.

**Test.** `regressions/safety/reset_clock_counts_as_import.py`, and the properties in `items/imports.rs`.

**Cost, and open.** An import of 2027 has the Unix second 298 instead of 149, and beats the concurrent writes of a reset clock up to that second (`import_beats_create_of_reset_clock`).
A tester of the fix found that. No code was tried; a floor of 513 s for ordinary stamps should end it.

**In 0.6.0,** see [the import layer](../decisions/import-layer.md).

## resumed-import-duplicates-supplies

**K68: a resumed import duplicated supplies on the wrong boards.**

**Found by** an independent model tester of the clients.

**How it showed.** A file of 600 supplies on boards of one name gave 1,281. Rows with and without a `board_id` gave two boards, and so did another letter case of the name.

**Cause.** Another fleet's boards were matched by exact name and ascending id, but each start draws a new id counter.

**Fix.** They are matched in any spelling, by the items that they have in common. Rows without a `board_id` join the board of the file that has their name.

**Test.** `resumed_import_duplicates_supplies`, `import_splits_board_with_id`, `import_with_board_id_is_case_sensitive`, and `tests/cli/import.rs`.

**Cost.** Not measured.
