# History, conflicts and holders

An answer was inferred from the present state, where no entry recorded the fact.

## acceptance-after-transfer-is-ignored

**An acceptance of an edit after a closing did not count on the archive.**

**Found by** an independent model tester of the core.

**How it showed.** A task had left a closed board. A tablet got its moves in a state transfer and accepted the conflict, which the archive kept listing.

**Cause.** The acceptance named the stamp of the task's arrival on that board. A transfer or a repair can remove that key on one device and not on another.

**Fix.** The acceptance of a departure names the slot's winning key, which is never lower. A device without the arrival's key still takes a second departure of that task for accepted.

**Test.** `acceptance_after_transfer_is_ignored`, and a test in `tests/meetings/acceptances.rs`.

**Cost.** None.

## acceptance-hides-later-conflict

**K66: a new overdraw was never listed if its count had once been accepted.**

**Found by** an independent model tester of items.

**How it showed.** A count of -1 was accepted, restocked and overdrawn to -1 again. No device listed it.

**Cause.** An acceptance stored only the conflict's id, which hashes the value, and was never removed. `duplicate_id` and `edit_after_close` had the same fault.

**Fix.** An acceptance also names the item's key and the stamp of the last write that its user saw, and closes the conflict only up to that stamp. One of 0.4.0 holds up to its own stamp. The old field is still written, with the value `false`, which 0.4.0 ignores, so it closes the conflict there too.

That needs equal stamps on all devices. A state transfer gave every addition the transfer's latest stamp to save bytes; it now keeps the real one, which the codec could already express. An addition to a count below zero follows that count's stamp also under a slow clock.

A tablet that gets a transfer from a 0.4.0 peer still has the later stamp, and can list an accepted count again.

**Test.** `negative_count_hidden_by_old_acceptance`, and `tests/meetings/acceptances.rs`.

**Cost.** A state transfer carries one stamp for each changed counter. docs/results.md has the bytes of the whole catch-up.

## closed-conflicts-return

**K78, U5: closed or accepted moves were listed again, or stayed on other crews' tablets.**

**Found by** independent model testers of items, the clients and the console.

**How it showed.** A `superseded_move` returned when a new task reused the id or the task got a suffix. `?board=` listed an accepted one. A crew that stored only the winning board kept it after the losing crew had accepted it.

**Cause.** The task was looked up by its shown id, and the conflict's id hashes that text. A query read only its own board's acceptances, and an acceptance was written only on the boards that its device stored.

**Fix.** `conflicts.rs` identifies a conflict by the item's key, and reads the acceptances of all active boards. A task that has left the winning board and returned does not reopen it. An acceptance has a slice on each board that the task's slot names, as a repair has.

**Test.** `closed_conflict_returns_with_reused_id`, `accepted_move_returns_with_suffix`, `accepted_move_listed_by_board`, and `tests/meetings/acceptances.rs`.

**Cost.** Not measured.

## conflict-list-blocks-shutdown

**K62: a list of 50,000 conflicts could not be cancelled.**

**Found by** an independent model tester of stress.

**How it showed.** The archive still ran 90 s after SIGTERM.

**Cause.** Each conflict parsed all candidate transactions again, and no query could be cancelled.

**Fix.** Each transaction is described once. Queries of history and conflicts end at their next read of the log once their caller has gone or the node stops.

**Test.** `conflict_list_blocks_shutdown`, `a_cancelled_query_fails_at_its_next_read`.

**Cost.** Not measured.

## conflict-lists-differ

**Devices with the same transactions listed different lost moves.**

**Found by** the project's own comparison of shared transfers, and reduced to a case by an independent model tester of the record of requests.

**How it showed.** A move lost, and the task was then concurrently deleted on and moved from the winning board. The archive listed the conflict with the next board as `winner`, and a tablet with every board listed none. Under load the lists differed in all 36 runs that compared them. The items were equal.

**Cause.** The mark of a lost move was set and cleared depending on the order in which slices arrived.

**Fix.** A slot has exactly the marks of the repairs whose winner is its own, which merge in any order. What the order of arrival proves is a separate flag, which stays on the device and ends with the next repair. A repair carries earlier marks over if their winner loses in turn. A compressed slot that displaces marks causes a repair. A mark that 0.4.0 has saved is hidden if the move's destination contradicts it.

**Left.** A device without that destination keeps a surplus mark of 0.4.0 until a user accepts it. Before a repair arrives, a holder of the source lists what it can infer.

**Test.** `closed_move_conflict_stays_on_archive`. The item model compares every device's list with that of a replay, and judges each mark against the tree of the moves. In 7 further runs of the tester's load, no lists differed.

**Cost.** A further repair if the first lacks a mark. Not measured.

## conflicts-lose-causes

**K70: an archive omitted most conflicts' causes.**

**Found by** an independent model tester of stress, and its second form by the one who checked a record of requests.

**How it showed.** One of ten superseded moves had a cause once they were indexed.

**Cause.** The page cache held one id's postings. Postings were selected by the entry's stamp, which can exceed the move's. A suffixed id matched no operation, and a damaged segment was ignored.

**Fix.** The cache is keyed by page and id, later entries are candidates too, the suffix is removed, and a damaged segment is dropped and scanned.

**Test.** `indexed_conflicts_lose_causes`, `conflict_cause_missing_after_indexing`, and `tests/http/history_causes.rs`.

**Cost.** Not measured.

## converted-acceptance-hides-later-overdraw

**The conversion of an acceptance of 0.4.0 hid a later overdraw.**

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** The accepting device had seen a stamp from a fast clock. After the upgrade, no device listed a concurrent overdraw to the same count.

**Cause.** The first [conversion](answers.md#upgrade-reopens-accepted-conflict) took a lower entry stamp for proof that the acceptance had followed the draw.

**Fix.** The archive walks the dependencies of the acceptance.

**Test.** `converted_acceptance_hides_later_overdraw`.

**Cost.** Not measured.

## create-listed-as-lost-move

**A concurrent create was listed as a lost move.**

**Found by** an independent model tester of the clients.

**How it showed.** Two devices created one id on a board. The first moved the task once before the second create and once after it. The conflict named a move to that board, which nobody had made.

**Cause.** `find_lost_arrival` marked the key of any board that still showed the task.

**Fix.** It skips the key on the task's birth board that has the stamp of its create.

**Test.** `create_listed_as_lost_move`.

**Cost.** None.

## damaged-report-hides-holder

**A damaged row hid a holder until its boards changed.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** After five direct meetings the device was still in neither list of holders.
- **Cause.** The reported boards were stored only if the profile's hash was new.
- **Fix.** A profile whose boards are lost counts as missing, so the next report stores it again. Until then the device is listed as
  unconfirmed.
- **Test.** The regression case `damaged_report_hides_holder`.
- **Cost.** Not measured.

## device-history-names-other-item

**History listed an edit of a suffixed item under the id of another.**

**Found by** an independent model tester of the clients.

**How it showed.** A device's history said that it had set `1`, although it had set `1~e1dfdd0e`.

**Cause.** A slice has the id without its suffix, which history printed.

**Fix.** History adds the suffix if the item has it on that board, or arrived there after the item that still has the id. A create keeps the id that its client sent. After the first item has left the board, both are listed without a suffix, like any items that have had one id.

**Test.** `device_history_names_other_item`.

**Cost.** One look-up for each listed operation. Not measured.

## failed-read-omits-holder

**One failed read left a holder out of the answer.**

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The holders of a transaction had status 200, with a device in neither list.
- **Cause.** `CacheKey::load_value` turns an error into a missing value, which suits only values whose loss costs bytes.
- **Fix.** The holders and the record of arrivals return the error.
- **Test.** The regression case `failed_read_omits_holder`.
- **Cost.** Not measured.

## history-claims-completeness

**K72: history said `is_complete` while transactions were missing.**

**Found by** an independent model tester of the operator's tools, and its second form by one of storage.

**How it showed.** A restored archive omitted a transaction that it listed as missing. After a rebuild during the query, it returned no changes.

**Cause.** The flag compared only the visible cut with the log, and the board was checked in an earlier view.

**Fix.** The flag also needs every archived and every stored entry to be visible. The board is checked in the query's own view.

**Test.** `history_complete_while_missing`, `empty_history_is_complete`.

**Cost.** Not measured.

## history-gives-up-after-200-changes

**History left a loss undetermined after 200 reads instead of 1,200.**

**Found by** a model's comparison of the manual with the promises.

**How it showed.** Without `exact`, a value whose winner was 400 changes after its page had `is_loss_undetermined`.

**Cause.** Winners were looked for in one batch of 200 changes, or 1 MiB, on each side of the page.

**Fix.** The search covers 1,200 changes on each side, whatever their size.

**Test.** `history_leaves_near_loss_undetermined`.

**Cost.** A page of a long history reads up to 2,000 more entries. Not measured.

## history-invents-suffix

**History listed a suffix that no device had shown.**

**Found by** an independent model tester of recent fixes.

**How it showed.** A tablet with a fast clock created, edited and deleted `1`, and another device reused the id. History listed the edits under `1~0ba3eb25`.

**Cause.** A regression of [another fix](answers.md#device-history-names-other-item). No entry has the suffix, so for an item that has left, history infers it from the arrival of the id's present owner. A create's stamp is its author's wall time.

**Fix.** It infers none if the owner's birth shows a reuse of the id, although its create has the lower stamp.

**Left.** For an item that has left, the suffix is missing once the owner has left too, or if a concurrent create had brought it back after the reuse. It is still invented if the owner has the lower arrival stamp, and is of another kind or from another board.
An exact answer needs the board as the author showed it, from the causal past of each entry. That was not tried.

**Test.** `history_invents_suffix`. `history_drops_suffix_after_owner_leaves` is an expected failure. So is `history_drops_suffix_of_returned_task`, which this fix made fail again, as on 0.4.0.

**Cost.** Not measured.

## history-lists-internal-writes

**History listed writes that no client had sent.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A closing was a `set` of the item `""` with internal fields. The repair after a write-off was a `create` with the count 0.

**Cause.** Both are stored as ordinary effects.

**Fix.** Board updates are in `board_ops`, without fingerprints. A create with the substitute's stamp is no edit. Nor is a field that an archive of 0.4 rewrote or removed after a write-off. Its write time tells it from a client's, which has one only if the clock is behind the entry's stamp, and never a stamp below that clock.

**Test.** `history_lists_board_update_as_item_edit`, `history_lists_orphan_repair`, `history_lists_removal_by_0_4_archive`.

**Cost.** Not measured.

## history-lists-unrelated-item

**History merged two items with one id.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task had the changes of an unrelated one, for 1 pair of boards in 65,536.

**Cause.** 16 bits of a hash stood for the birth.

**Fix.** The hash only selects candidates, and the whole birth decides.

**Test.** `history_lists_unrelated_item`.

**Cost.** Not measured.

## history-names-winner-as-loser

**K73: history named a conflict's winner as its loser.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** It did so for equal stamps, for an expired delete, and for an edit of an item that release 0.3 had created anew.

**Cause.** History ranked writes only by stamp and value.

**Fix.** The merged slot decides ties, successors and final deletes. Other writes are also ranked by incarnation and last move.

**Test.** `history_names_wrong_winner_of_equal_stamps`, `history_names_wrong_winner_after_expiry`, `history_names_discarded_edit_as_winner`.

**Cost.** Not measured.

## history-of-upgraded-task-is-cut

**K74: the history of a task of release 0.3 lost its past.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** It ended at the move that gave the task a birth, and listed a delete that nobody made.

**Cause.** History took a birth for an item.

**Fix.** It follows lineages: the slots that moves and successions link. A succession's delete is not listed.

**Test.** `history_of_upgraded_task_is_cut`.

**Cost.** Not measured.

## history-omits-merged-create-of-moved-task

**History lacked the edits on the board where a task was created and moved in one transaction.**

**Found by** an independent model tester of the clients.

**How it showed.** Another device had created the same id on that board, and edited it. The task showed the edit, but its history on the destination did not, and claimed to be complete.

**Cause.** History follows moves back from their arrivals. Such a transaction has a create on the destination instead.

**Fix.** History also reads the board of each task's birth.

**Test.** `history_omits_merged_create_of_moved_task`.

**Cost.** Not measured.

## history-page-invents-loss-after-tie

**A page of history listed a loss that the whole history did not have.**

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** Two devices edited one field in one second, just after the end of a page. That page said that a value had lost, although its own author had overwritten it.

**Cause.** Of the next writes outside a page, `OverridingEntries` kept the first with the lowest stamp. The merge ranks equal stamps by value.

**Fix.** It keeps all entries with that stamp.

**Test.** `history_page_invents_loss_after_tie`.

**Cost.** None.

## history-pages-hide-losses

**A page of history missed losses to writes outside it.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A loss to a delete on an earlier page was not listed. With `exact`, a winner 400 changes later was not found.

**Cause.** Only the page and the next 200 changes were read.

**Fix.** Both sides are searched, with `exact` to their ends. Otherwise a write that the item does not show is undetermined. A second tester found that the move which decides a tie must be kept too.

**Test.** `history_page_hides_loss_to_delete`, `exact_history_leaves_loss_undetermined`, `history_page_lists_tie_winner_as_lost`.

**Cost.** Not measured.

## holder-and-archive-restored-within-days

**An archive's own entry was lost if its holder and the only archive lost their disks within 14 days.**

**Found by** an independent model tester of operations, as a lead.

**How it showed.** A tablet with the second copy of the archive's draw was restored, and then synced only through a gateway. Two days later the archive was restored. It named the draw as missing, and held back the later ones.

**Cause.** The restored tablet had forgotten that it was the only holder. Only a direct session tells it again, and the archive replaces an absent holder after 14 days.

**Fix.** If a relay reports a contact with the only holder a day after the archive last met it, the entries get a second holder. Doing so for every entry [cost too much](storage.md#second-copies-fill-gateway-windows).
Two disks that are lost before that still lose the entry, and an entry above 4 KiB gets its second holder only on a local link.

**Test.** `an_entry_of_the_archive_outlives_the_archive_and_its_first_holder`, and the regression case `holder_and_archive_restored_within_days`.

**Cost.** The entries of such a holder cross an uplink once more, at up to 4 KiB per session. Not measured.

## holders-lack-the-task

**U2: "Who has it?" listed tablets that do not show the task.**

**Found by** an independent model tester of the console.

**How it showed.** For a move with a draw, it listed the holders of the source and of the supply's board.

**Cause.** It asked for the holders of any board of the transaction.

**Fix.** An item's history asks for the holders of the board that has the item after the change, and names that board.

**Test.** `fleet-view.test.js` of the console.

**Cost.** Not measured.

## late-additions-stay-accepted

**Open: late additions that sum to zero do not reopen an accepted negative count.**

**Found by** an independent model tester of the clients.

**How it showed.** An archive accepted a count of -1. A restock and a draw of 10, both made offline before the accepted draw, arrived afterwards. The count went to 9 and back to -1, and no conflict was listed. 0.4.0 does the same.

**Cause.** In `conflicts.rs`, an acceptance holds for its value up to `counter.changed`, the greatest stamp of an addition. A late addition with a lower stamp does not change that.

**Fix.** None, and no code was tried. Left to try: identify the accepted additions by more than their sum and greatest stamp, in a form that 0.4.0 can relay.

**Test.** `late_additions_stay_accepted`, an expected failure.

**Cost.** None.

## lost-move-has-no-title

**U9: a crew whose move lost saw an id instead of the task's title.**

**Found by** an independent model tester of the console.

**How it showed.** The conflict showed 24 digits, and "device 2" as the mover.

**Cause.** The task's values had left for a board that the crew does not store. A tablet got names only from certificates and reports.

**Fix.** The title is taken from the move in the log. A tablet records up to 128 unnamed authors of moves on its boards. Once a board has a lost move, it asks each peer for their names, with `DeviceNameRequest`. A relay that lacks a name asks its own peers.

Open: such a relay brings the name only on its next round trip, and a peer of 0.4.0 gives none. Sending a name with every move was not tried: it would add bytes to meetings that have no conflict.

**Test.** `conflicts.test.js` of the console, `unmet_mover_has_no_name` and `mover_name_crosses_relay`. `relayed_mover_is_named_late` is expected to fail. In 25 random histories with kills and a tablet of 0.4.0, 41 of 205 lost moves had no name before the fix, and none after it.

**Cost.** Two messages and a feature bit. A meeting takes one more round trip while a board has a lost move and a mover is unnamed, or while a relay has a request. A fetched name is as trustworthy as a report: the peer vouches for it, and a certificate replaces it. The time for parsing received entries was not measured.

## lost-move-has-outdated-winner

**A tablet listed a lost move with an outdated winner.**

**Found by** an independent model tester with a checker of recorded requests.

**How it showed.** In 7 of 26 runs, a tablet listed a lost move with another `winner` than the archive, although it showed the task on the right board.

**Cause.** When the winner loses in turn, the next repair does not reach a board that the task has only passed through. That board keeps its record with the earlier winner. The tablet did not
store that winner's board, so it took the record for current, and the lower board id hid the right one.

**Fix.** A record is dropped if another stored board has the task, or a mark, under a later winner. That also closes a conflict whose task has moved on to a stored board.

**Test.** `lost_move_has_outdated_winner`, and `a_lost_move_is_closed_on_a_device_that_shows_the_task_beyond_the_winning_board`.

**Cost.** The list looks a task up on every stored board if its winner is not stored. Not measured.

## lost-move-has-title-of-namesake

**A lost move had the title of another task with its id.**

**Found by** an independent model tester of the clients.

**How it showed.** A move lost to a delete, and the board reused the id. The conflict had the new task's title.

**Cause.** The title was looked up by the id that clients see.

**Fix.** The core lists each conflict with its item's key, and the title is looked up by that, for every kind of conflict.

**Test.** `lost_move_has_title_of_namesake`.

**Cost.** None.

## lost-move-names-mover-of-namesake

**A lost move's cause was the move of another task with its id.**

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** Two tasks with one id arrived on one board in one second, and one of the moves lost. The conflict named the author of the other.

**Cause.** A move was looked up by id, destination and stamp.

**Fix.** The birth must match too, unless the task is from before release 0.4.

**Test.** `lost_move_names_mover_of_namesake`.

**Cost.** None.

## lost-move-of-new-task-has-no-cause

**A lost move had no cause if its transaction had also created the task.**

**Found by** an independent model tester of the clients.

**How it showed.** The archive listed the move without its author and its draw.

**Cause.** Such a transaction has a create on the destination. The search matched only the halves of moves, in the log and in the index.

**Fix.** A create with the key's board and stamp is a cause too, and gives the title.

**Test.** `lost_move_of_new_task_has_no_cause`.

**Cost.** An archive also reads the later edits of the task on that board. Not measured.

## lost-move-of-suffixed-task-has-no-cause

**A lost move had no cause if its task had a suffix.**

**Found by** an independent model tester of the clients. An earlier, unreleased fix had caused it.

**How it showed.** The winning board had another task with the id, and the archive gave no `cause`.

**Cause.** The conflict has the id that the winning board shows. Its suffix was removed only by a slot of the listing board, which has none.

**Fix.** The log is searched for the id in the item's key.

**Test.** `lost_move_of_suffixed_task_has_no_cause`.

**Cost.** None.

## rebuilt-archive-dates-older-state

**A rebuilt archive dated its emptied boards as current.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** It did so while it listed the lost transactions as missing.

**Cause.** Only the archived cut was compared with the visible one, and a rebuild empties both.

**Fix.** `current_as_of_s` is also `null` while a transaction that the archive has recovered is not visible. An archive without transactions of its own learns of its loss only in a meeting, as after a restore.

**Test.** `rebuilt_archive_dates_older_state`.

**Cost.** None.

## rebuilt-archive-dates-tablet

**A rebuilt archive dated a stale tablet as current.**

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** The archive withheld its own age, but a tablet showed a count of 40 as current 3 seconds after 25 had been archived.

**Cause.** The [earlier fix](answers.md#rebuilt-archive-dates-older-state) changed only the age in the archive's API.

**Fix.** An archive gives no age to a cut that lacks a transaction which it has recovered and does not show.

**Test.** `rebuilt_archive_dates_tablet`.

**Cost.** Not measured.

## repaired-loss-stays-on-mover

**A tablet listed a repaired move as lost for good.**

**Found by** an independent model tester of the core.

**How it showed.** Two branches ended on one board and lost. The winner's author moved the task on before it got them, and was then alone in listing the second.

**Cause.** Its slot flagged that move as unreported. The repair's mark had the stamp of the first, and only an equal key removed a flag.

**Fix.** A mark also removes the flags of the higher, losing keys of its board, which it stands for.

**Test.** `repaired_loss_stays_on_mover`, and `a_mark_ends_the_report_of_a_later_lost_move_to_its_board`.

**Cost.** None.

**Left.** With 9,000 seeds instead of 2,000, the item model finds 8 executions with a false, missing or differing mark, also without this fix. They are not traced, and not shown on real nodes. At least three have a
flag for another board on a due slot, which a tablet that keeps meeting an archive never repairs. One with a false mark is an expected failure in `tests/items/repair_model.rs`:
`a_repair_still_marks_a_move_that_led_to_its_winner`.

## restored-archive-dates-empty-board

**A restored and then rebuilt archive dated an empty board as current.**

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** A restored archive listed the only transaction of a board as missing. After a rebuild it showed that board as empty and current, and served it to a joiner. 0.4.0 does not.

**Cause.** A regression of the [restoration of empty boards](storage.md#archive-rebuild-forgets-empty-board). Only damage created `store/lost-entries`, and an archived cut beyond the log did not.

**Fix.** An archive creates that file before any flush whose log lacks a visible or an archived entry.

**Test.** `restored_archive_dates_empty_board`.

**Cost.** One sync of the directory each time an archive falls behind, which is common with two archives. Not measured.

## restored-archive-dates-stale-boards

**K69: a restored or refilling archive dated stale or empty boards as current.**

**Found by** an independent model tester of operations.

**How it showed.** After a meeting with a restored archive, `current_as_of_s` was the present on a tablet that lacked an archived draw, and on a joiner of an empty board.

**Cause.** An archive dated its visible cut whatever it lacked. Its first inventory precedes the peer's, so it cannot know yet what it has lost.

**Fix.** An archive dates only a cut that includes the archived entries that it lacks, and gives `null` for its own boards meanwhile. Giving no age at all stalled seed 160 of `random_chains`, since tablets take ages as news that the archive is reachable. A tablet adds to the cut of each age the cuts of that archive's earlier ages.

**Test.** `board_age_after_archive_restore`, `refilling_archive_dates_empty_board`.

**Cost.** Ages stand still until the archive has refilled or the entries are written off. So do those from an archive that hears of a second archive's entries and does not get them.

## returned-move-loses-without-conflict

**Moves that took a task away and back lost without a conflict.**

**Found by** an independent model tester of the core.

**How it showed.** One tablet moved a task away and back. Another's later move from that board won, and no device listed a conflict. The task and its fields were right.

**Cause.** A source marked a loser only if the task was elsewhere when the second departure arrived. After a return, the slot cannot tell whether the departure's author had seen it.

**Fix.** The other order decides it: slices arrive in causal order, so a move that arrives after a higher departure was not seen by that author. The winner's author always has this order. Such a device writes a repair with the mark when its download ends, unless one has arrived.

**Left.** Nothing is listed if every device with that order runs 0.4.0, or leaves the board before the return reaches it.

**Test.** `returned_move_loses_without_conflict`, `a_move_back_to_the_source_is_reported_when_it_loses`, and `UnreportedMove` in the item model.

**Cost.** One more repair for each such device. Not measured.

## returned-move-unlisted-beside-0-4

**Open: a lost move back to its source is not listed if the winner's author runs 0.4.0.**

**Found by** the model that fixed [that conflict](answers.md#returned-move-loses-without-conflict).

**How it showed.** The task and its fields are right, and no device lists the conflict.

**Cause.** Only a device that applies the winning move before the return can tell that they were concurrent. Release 0.4.0 does not report it.

**Fix.** None has been tried. An archive could walk the dependencies of every departure that follows a return. The fault ends with the upgrade of that tablet.

**Test.** `returned_move_unlisted_after_upgrade`.

**In 0.6.0,** an archive [decides from its log](../decisions/recorded-facts.md#marks-of-earlier-releases).

**Cost.** None.

## second-restore-confirms-holder

**Open: after two restores, a holder is listed as showing a transaction that it lacks.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** An archive was restored from an older backup, met a tablet, and was restored from a newer one. It then listed that tablet as showing a transaction that only the newer backup has.

**Cause.** An age has the archive's time and entry count, but not its run. That of the discarded run is later in both than the transaction's arrival.

**Fix.** None, and no code was tried. An age could name the run, or the archive could ignore ages from times at which its store was not running.

**Test.** `second_restore_confirms_holder`.

**In 0.6.0,** an age [names its run](../decisions/holders.md#restored-archives).

**Cost.** None.

## transfer-lists-false-lost-move

**A state transfer listed a move as lost although the task had only moved on.**

**Found by** an independent model tester of the core.

**How it showed.** A tablet moved a task twice and caught up by a state transfer with two repairs of it. It listed its first move as a `superseded_move`, and the archive listed nothing.

**Cause.** `coalesce_slot` applies the run to an empty slot. Without the receiver's own move between the repairs, the board's key looked beaten.

**Fix.** A difference marks a key as superseded only if the sender's slot does.

**Test.** `transfer_lists_sequential_move_as_lost`.

**Cost.** Not measured.

## upgrade-keeps-different-lost-moves

**Open: lists of lost moves that differed under 0.4.0 still differ after the upgrade.**

**Found by** the model that fixed the lists of lost moves.

**How it showed.** After random moves under 0.4.0, a tablet and the archive listed different lost moves for 12 of 400 tasks, also after the upgrade.

**Cause.** Release 0.4.0 saved marks that depend on the order of arrival. A saved mark is [hidden](answers.md#upgrade-splits-conflict-lists) only if the device stores the move's destination.

**Fix.** None has been tried. The slot does not say whether a repair wrote the mark. An archive could write a repair for every marked slot at its upgrade, but repairs with an equal winner only add marks. The conflict closes when a user accepts it, or the task moves on.

**Test.** `upgrade_keeps_different_lost_moves`, an expected failure.

**Cost.** None.

## upgrade-reopens-accepted-conflict

**An overdraw that was accepted under 0.4.0 with a slow clock was listed once more.**

**Found by** an independent model tester of the fixes of the clients, before they were released.

**How it showed.** After the upgrade every device listed the accepted conflict again.

**Cause.** The fix of [K66](answers.md#acceptance-hides-later-conflict) lets an acceptance of 0.4.0 hold up to the stamp of its field. With a clock that is behind the draw, that is the wall time and not the entry's stamp. The slot then equals one after an acceptance, a restock and a new overdraw, which must be listed.

**Fix.** An archive, or a tablet that knows of none, searches its log for such a conflict. If the conflict's later writes are all in the causal past of the acceptance, a repair writes the acceptance in the present form.

**Left.** A tablet lists the conflict until that repair reaches it.

**Test.** `upgrade_reopens_accepted_conflict`, and `upgrade_hides_later_overdraw` for the opposite fault.

**Cost.** While a conflict is open whose id was accepted under 0.4.0, an archive reads its log at each start and each change of that board's properties. Not measured.

## upgrade-splits-conflict-lists

**After an upgrade, tablets no longer listed a conflict that the archive did.**

**Found by** an independent model tester of the fixes to clients, before they were released.

**How it showed.** One tablet had moved and then deleted a task, and another's later delete had won.

**Cause.** The [fix for a winning delete](items.md#move-before-winning-delete) also cleared the only mark of a conflict, on the devices that replayed the repair from their journal.

**Fix.** Marks [come from repairs alone](answers.md#conflict-lists-differ), and a saved one is hidden if the move's destination contradicts it.

**Left.** A surplus mark that a device without that destination has saved under 0.4.0 stays until a user accepts the conflict.

**Test.** `upgrade_splits_conflict_lists`.

**Cost.** Not measured.

## wrong-edits-after-close

**K79: `edit_after_close` listed every unedited item, or missed a delete.**

**Found by** an independent model tester of items.

**How it showed.** A second closing that beat a concurrent reopening listed 20 of 20 items. The delete of a suffixed item was not listed.

**Cause.** A reopening removes the fingerprints, and closing a closed board wrote none. A fingerprint hashes the shown id, whose suffix comes and goes. The hashes of removed ids were a set, so equal hashes counted once.

**Fix.** A repeated closing writes the first closing's fingerprints again. A slot matches a fingerprint under either of its two ids, and the hashes are counted. Only a slot that shares its id tries the suffixed one: trying it for all took the fingerprints of 31 of 30,000 other items, which `a_board_whose_fingerprints_fill_several_fields_closes` showed.

**Test.** `repeated_close_lists_every_item`, `suffixed_delete_after_close_not_listed`.

**Cost.** Not measured.

## wrong-last-change

**K75: `last_change` named the wrong transaction.**

**Found by** an independent model tester of the clients, and its third form by the one who checked a record of requests.

**How it showed.** It named a create that an edit from a slow clock had followed, a transaction that the returned values lacked, and a draw from another board's supply.

**Cause.** Unexplained lower stamps were taken to be earlier. The item and its change came from two views. Supplies on different boards have equal births.

**Fix.** Every field and addition must be explained by the log, unless the change history shows that the log has each later transaction of the board. One view and the item's lineage give the answer.

**Test.** `last_change_after_slow_clock`, `last_change_is_ahead_of_item`, `last_change_of_supply_on_other_board`, and `tests/http/history_causes.rs`.

**Cost.** After a restart, a tablet answers `null` for an item with an edit that its log lacks, until the item changes again.
