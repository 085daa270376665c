# Items and their identity

Tasks of release 0.3.0 had no birth, so each device guessed identity from partial state. Expiry and repairs removed what a late operation needed.

## arriving-namesake-inherits-edit

**An edit of a task of 0.3.0 also showed on its namesake from the same transaction.**

**Found by** an independent tester of the separations. 6bc7f62 passes the case, so it was a regression of the later separations. 0.4.0 has the wrong value, and loses a task too.

**How it showed.** One transaction of 0.3.0 created an id on two boards. The first task was edited, and a losing move of each task went to one board. The winning move of the second gave it a successor. Both tasks then had the edit.

**Cause.** With equal create stamps, ordinary repairs take both for one task, and copy the edit to the successor. A separation corrected only the old key.

**Fix.** [One rule](items.md#namesakes-exchange-operations) corrects the values of every copy from the log.

**Test.** `arriving_namesake_inherits_edit`.

**Cost.** Not measured.

## awaited-verification-never-resumes

**A damaged board was not replaced through a relay with short windows.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** A relay kept meeting a holder of 0.4.0 with a truncated board, and had windows of 30 kB with the archive for a snapshot of 80 kB. After 30 round trips the tablet behind it still lacked 11 items.

**Cause.** The holder completed the relay's partial verified snapshot, which made it unverified. The next window started again at the first item.

**Fix.** A relay stages no unverified piece on a verified partial snapshot, unless a device waits for that board or the history after the snapshot has expired (`find_partial_replacements`).

**Test.** `awaited_verification_never_resumes`.

**Cost.** Not measured.

## bindings-omit-pending-tasks

**T5: the bindings' `read` and `find_items` omitted pending tasks.**

**Found by** an independent model tester of the clients.

**How it showed.** An app showed a draw and lost sight of its task. A comparison of each call with the HTTP API also found that `list_boards` gave an archive's boards no age, and that history had no `exact`.

**Cause.** The records had no such fields, and the age was added in the HTTP handler.

**Fix.** Both results have `pending`, `read_item_history` takes `exact`, and `Node::list_boards` adds the age.

**Test.** `test_bindings.py`.

**Cost.** Not measured.

## create-and-move-merges

**K7: a task that was created and moved in one transaction merged with another.**

**Found by** an independent model tester of items.

**How it showed.** One transaction created `1` on X and moved it to Y, where another tablet had concurrently created its own `1`. One task remained, without a conflict.

**Cause.** The folded create took the birth of its last board.

**Fix.** It takes the birth of its first board, which gets the source half of a move, so that the board's next create chooses another generation. Several such creates of one id in a transaction get successive generations.

The codec's property test then found that an encoder named such a new slot by a hash, which no receiver can resolve. A successor's first move had the same fault. Both now send the id.

**Test.** `create_and_move_merges_two_tasks`, and two tests in `tests/items/transactions.rs`.

**Cost.** One more operation in such an entry. A device on 0.4.0 writes one needless repair for it.

## create-refused-for-left-board

**K88: a create was refused because of a board that was left.**

**Found by** an independent model tester of items.

**How it showed.** Without an archive, `create` failed with `item_exists` for a board that the tablet no longer showed.

**Cause.** A transaction ran on all boards, also the hidden ones that the tablet keeps for repairs.

**Fix.** It runs on the boards that clients see.

**Test.** `create_refused_for_left_board`.

**Cost.** None.

## damaged-run-keeps-task-pending

**One destroyed entry on an archive kept unrelated tasks pending for good.**

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** A byte of a retired tablet's transaction was damaged on the only archive. After an unrelated write-off, a task never got its earlier value back. Nothing was listed as missing.

**Cause.** A restoration waited until the log had every visible entry.

**Fix.** It also proceeds if the log has as many operations on the task's id as its slots have applied. Tasks from before release 0.4, acceptances and the items of the destroyed entry still wait for the whole log.

**Open.** The destroyed entry may have set the field, so the archive cannot tell its earlier value. No fix was tried.

**Test.** `damaged_run_keeps_task_pending`. `destroyed_entry_keeps_its_task_pending` is an expected failure.

**Cost.** On an archive with such a gap, one look-up on each board for each restored slot. Not measured.

## deleted-supply-never-expires

**A deleted supply's values no longer expired.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Joining a board with 50 deleted supplies took 380 kB instead of 1 kB.

**Cause.** The [first fix of the expiry](items.md#expiry-destroys-live-task) left supplies out, since a supply cannot be pending.

**Fix.** Its values become tombstones with unchanged stamps and an arrival, which no other tombstone of a supply has. If a concurrent, later create revives the supply, an archive restores them from its log.

**Test.** `deleted_supply_never_expires`, and `a_late_create_shows_the_fields_of_a_deleted_supply`.

**Cost.** Until that restoration arrives, the revived supply shows only the fields of the later create.

## departure-of-earlier-item

**K87: `departures` named the destination of an earlier item with the id.**

**Found by** an independent model tester of the clients.

**How it showed.** A tablet whose clock was 60 s slow moved a task with a reused id. The departure named the board of the earlier, deleted task.

**Cause.** `find_departure` takes the highest stamp among the slots with the id, and a move followed only the stamps of its own slot.

**Fix.** In `choose_time`, a task that leaves a board follows the location keys of every slot with its id there. A move that 0.4.0 has written keeps its stamp.

**Test.** `departure_of_earlier_item`.

**Cost.** Not measured.

## destroyed-task-stays-lost

**A task that 0.4.0 had destroyed did not return in a mixed fleet.**

**Found by** an independent model tester of the fixes to items, before they were released, and by a random history of the fix's author.

**How it showed.** An upgraded tablet had repaired the conflict while the old archive expired the task again.

**Cause.** The second expiry replaced the mark by which the archive recognized the task.

**Fix.** A superseded move just below the delete also makes the archive consult its log.

**Test.** `destroyed_task_stays_lost_in_mixed_fleet`.

**Cost.** Not measured.

## edit-before-lost-delete

**K6: an edit before a delete that lost never reached the task.**

**Found by** an independent model tester of items.

**How it showed.** One tablet set a note and deleted the task. Another's later move won, and every device kept the old note.

**Cause.** A repair settled the keys of the stored boards that the task had passed through, but gave those boards no slice. Their other holders could have an edit and a delete there, to which no key led any more.

**Fix.** Every board in a repair's location map gets a slice. For repairs of 0.4.0, an archive compares each deleted slot with the winning key that the board of its create leads to: at its start, and when the slot changes or expires.

**Test.** `edit_before_lost_delete_is_stranded`, `stranded_edit_returns_after_upgrade`, and `a_repair_reaches_the_board_of_a_delete_that_its_author_has_not_seen`.

**Cost.** A repair has more slices. Not measured.

## edit-on-shared-board-reaches-namesake

**An edit or a delete on a board that had held two tasks of 0.3.0 changed the wrong one.**

**Found by** the model that fixed the late separations, with random histories of 900 such pairs.

**How it showed.** Two tasks with one id moved concurrently to one board, and one was edited there. After their separation the other had the edit. A delete removed both.

**Cause.** An operation on a task without a birth names only its id and its board. The archive gave it to the task that keeps the old key.

**Fix.** The archive walks the dependencies of such an operation, and excludes each task whose arrival its author had not seen. It reads at most 131,072 entries for one task.

Two runs of 300 pairs had 46 faults on 6bc7f62, and 8 with these fixes. [One rule](items.md#namesakes-exchange-operations) has since replaced them.

**Test.** `edit_on_shared_board_reaches_namesake`, and `an_operation_on_the_board_of_the_merge_changes_the_task_that_its_author_saw`.

**Cost.** Not measured.

## expiry-destroys-live-task

**K1: an archive's expiry destroyed a live task on every device.**

**Found by** independent model testers of items and of operations, and a model reviewer of the design.

**How it showed.** A move had beaten a delete. Seven days later the task vanished everywhere. Plain use was enough, and so was an archive that was added, restored or cut off, or one wrong clock.

**Cause.** An expiry overwrote a deleted slot's values with tombstones, so it had to make the delete beat every move. No archive can know that no such move exists.

**Fix.** An expiry only evicts. It lists each value as absent, with its own stamp and the lowest address that beats it, so a winning move's copy outranks it. A value that the move lacks leaves the task pending, and an archive restores it from its log. A [supply](items.md#deleted-supply-never-expires) is treated alike.

Tasks that 0.4.0 has destroyed come back. That release overrules a move with a delete one stamp above it, which the log tells from a user's. The archive repeats the move with the delete's stamp, treats the tombstones as expired values, and raises `created` above the mark `final_delete`, which voids it on 0.4.0 too. All of that is ordinary repairs, so both releases show the same. A restored value has its tombstone's stamp, so the archive checks such a task against its log at each change, and an older edit that arrives late still counts.

A first version missed a task whose mark a second expiry of 0.4.0 had replaced, in 10 of 24 random histories among both releases. The present one passed 120 of 120.

**Left.** Fields that 0.4.0 removed from a supply which a concurrent create then revived are only in its history.

**Test.** The seven cases `*_live_task` and `slow_clock_delete_expires_at_once`, `destroyed_task_returns_after_upgrade`, `late_writes_win_among_mixed_releases`, `tests/items/expiry.rs` and `repair_model.rs`.

**Cost.** Such a task is pending until a meeting with an archive, which reads its whole log once. An archive parses every slot once after its start. None of that is measured.

## false-successor-after-repair

**A task of 0.3.0 was taken for a namesake of itself, and showed an overwritten value.**

**Found by** the audit's `disk-full` campaign from 0.3.0 (1 of 10 runs of seed 1), replayed by a model.

**How it showed.** A tablet showed a task with a value that an edit on one of its boards had overwritten, and did not list it as pending (I12).

**Cause.** The task had returned to a board that still had its forwarding record. The mover concluded from the location keys that the task had never been there, so that the record belonged to another item,
and gave the task a [successor](../decisions/upgraded-tasks.md). But a repair removes the keys that it settles. Concurrent edits of the old task then reached the successor only through a later repair.

**Fix.** That conclusion counts only where the device stores a second create of the id. A task whose id no other item has had never gets a successor.

**Test.** `tests/items/successors.rs`: 7 of its 3,000 seeds fail without the fix.

**Cost.** If one transaction of 0.3.0 created two items with one id, and the mover stores neither the other's first board nor the board to which it went, the two can share a slot.

## late-edit-overwrites-separated-namesake

**A late edit of a separated task of 0.3.0 overwrote its namesake.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** An archive separated two merged tasks with one id. An offline tablet's edit of one then changed the other. A late move or delete also reached the wrong task.

**Cause.** The late operation names the old key, which the other task has kept, and an archive separated a key only once.

**Fix.** A separation leaves a tombstone on the old key that names the separated task. At each change of such a slot, an archive traces both tasks through its log. It gives the separated one its late
edits, moves and deletes, and the other its own values back. If a late move or delete has taken the old key along, that key is deleted and the other task gets a birth too.

**Test.** `late_edit_overwrites_separated_namesake`, and `tests/items/separations.rs`.

**Cost.** An archive reads its log at each start, and at each change of a task that has kept such a key. Not measured.

## late-move-waits-for-expired-value

**Open: a late move or create that beats an expired delete needs an archive.**

**Found by** the model that fixed the expiry.

**How it showed.** The task is pending, or the supply lacks its older fields, until an archive restores them.

**Cause.** The late author never had the value, and the holder has evicted it.

**Fix.** None keeps both promises. Take a holder that joined after the expiry, and an author that was offline since before the edit. If the join omitted the values of deleted items, as promised, neither device has the value. Keeping it only on earlier holders makes devices with equal transactions differ. A trial of the design review without expiry failed both checks of a join's bytes. The expiry stays, since it loses nothing.

**Test.** `late_move_waits_for_expired_value`, an expected failure.

**Cost.** None.

## later-arrival-removes-passing-namesake

**A task of 0.3.0 was lost when its namesake reached a board that it had passed.**

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** One task moved over W to Y, and the other concurrently and later to W. The first was then on no board.

**Cause.** A first version of the [late separation](items.md#late-edit-overwrites-separated-namesake) skipped a slot with the mark of a merge. A succession of one task also counted as a possible delete of both.

**Fix.** Both kinds of separation trace the moves alike, so the late one can run on any slot. A succession counts only for the task whose values it carries.

**Test.** `later_arrival_removes_passing_namesake`.

**Cost.** Not measured.

## literal-suffix-hides-item

**An item that was created with the text of a suffixed id hid the suffixed item.**

**Found by** an independent model tester of the clients.

**How it showed.** An export with `1~xxxxxxxx` was imported on a tablet that lacked that task. Afterwards two items had that id on every device, and the original could be neither read nor edited.

**Cause.** `assign_suffixes` compared only slots with equal keys' ids, and `get_slot` preferred the literal one.

**Fix.** An item whose own id is taken by another's suffix gets a suffix too, and is listed as `duplicate_id`. Boards that are read from the store or joined from pieces apply the same rule.

**Test.** `imported_suffix_hides_task`.

**Cost.** Not measured.

## merged-tasks-not-listed-by-every-holder

**Open: not every holder lists `duplicate_id` for two merged tasks of 0.3.0.**

**Found by** the model that fixed the lists of conflicts.

**How it showed.** Two tablets with the same transactions showed one merged task, and only one listed the conflict.

**Cause.** A slot notices a merge by a different create stamp or initial value. Tasks from one transaction share the stamp, and an edit between the arrivals removes the value.

**Fix.** None has been tried. The slot then equals one that two concurrent moves of one task have reached.

**Test.** `merged_tasks_not_listed_by_every_holder`, an expected failure.

**Cost.** None.

## move-after-repair-destroys-twin

**A move to a board that a namesake had left in a conflict destroyed that task.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** The mover stored only the two boards of the creates. The namesake vanished from its new board.

**Cause.** A repair had removed the key of the namesake's create, which the comparison needed.

**Fix.** A slot is also another task's if stored boards alone lead from the mover's create to its task, and the destination is not among them.

**Test.** `move_after_repair_destroys_twin`.

**Cost.** Not measured.

## move-before-winning-delete

**A move that led to the winning delete was listed as superseded.**

**Found by** an independent model tester of the core.

**How it showed.** One tablet moved a task and then deleted it, around another's move. Both moves were conflicts.

**Cause.** The source marked the earlier move. A repair removed such a mark only by settling its key, and one that a delete wins settles none.

**Fix.** If such a repair names a move that lost, it clears the marks of the other keys that it lists.

**Test.** `move_before_winning_delete_listed_as_lost`.

**Cost.** Not measured.

## namesakes-exchange-operations

**A move, edit or delete of a task of 0.3.0 reached its namesake.**

**Found by** independent testers of the separations, with random histories on real nodes. 0.4.0 has it too.

**How it showed.** Two tasks with one id had shared a slot, even if only through a move that lost. Then one disappeared, showed twice, returned after its delete, or had the board or a value of the other.

**Cause.** Two kinds of separation each had rules for the situations that had been reported. Neither compared the task that kept the old key, or a successor, with the log.

**Fix.** One rule replaces both. `task_histories` gives each operation to the task that its author saw: a move carries the values, and for an edit or a delete the author's slot is replayed from its causal past.
That yields each task's board and values. `separation` deletes each copy that does not fit, corrects the values of the others, and gives a task without a copy a new birth. It moves and revives only such births, since ordinary repairs delete the others again.
A delete of a merged item now removes only the task whose values it showed. Removing both lost 2 tasks in 1,200 histories.

Random histories of 1,200 ids on real nodes had 109 faults on 159c865, and none with the fix. With two tablets on 0.4.0 it was 112 and none, and with all operations under 0.3.0, 248 and none.

The item model then found a list of lost moves that depended on the order: two slots counted as related by an unmarked losing key. Only marks and the winner count now.

**Left.** A device of 0.4.0 still lets a succession beat a later move. Nothing is separated among slots that also had a supply or another incarnation of the id, or after a write-off that leaves an operation without a task. The walks of causal pasts read at most 131,072 entries for one id.
Beyond that, [nothing is separated](items.md#unknown-past-redirects-operations) if the task of an operation is in doubt.

**Test.** `tests/items/namesake_model.rs`, in which 302 of 10,000 executions with one archive failed before. `successor_takes_move_of_namesake`, `deleted_namesake_replaces_task`, `namesake_revives_deleted_task`,
`namesake_makes_earlier_move_win`, `shared_destination_loses_namesake` and `correction_reverts_edit_of_successor`.

**Cost.** A search of the log for each conflict of a task of 0.3.0 that has a namesake or a delete, and for each change of a separated task. Not measured.

## old-repair-unlinks-deleted-edit

**Open: beside an archive of 0.4.0, a task whose move beats a delete lacks an edit.**

**Found by** an independent tester of the fixes of items.

**How it showed.** An archive edited a task, while other devices moved it twice and deleted it, and an archive of 0.4.0 repaired each move. The first archive received the delete, and then each move with its repair. It showed the task without its own edit, and not as pending. Direct meetings or a clock step of 8 days brought the edit back. No permanent loss was seen. A fleet of 0.4.0 fails too.

**Cause.** Inferred, not traced: while the delete wins, only the keys that its repair adds lead to the board with the value. A repair of 0.4.0 settles such a key without a slice on that board, and `settle_locations` removes it. That does not explain why a clock step helps.

**Fix.** None, and no code was tried.

**Test.** `old_repair_unlinks_deleted_edit`, an expected failure.

**Cost.** None.

A repair by a tablet of 0.3.0 has the same effect (`repair_of_0_3_unlinks_deleted_edit`).

## oversized-item-refuses-removal

**K89: an oversized item refused the removal of a field.**

**Found by** an independent model tester of items.

**How it showed.** Removing a text of 4 bytes failed with `limit_exceeded`.

**Cause.** `measure_size` counted a tombstone as 8 bytes.

**Fix.** A tombstone counts only its name.

**Test.** `oversized_item_refuses_removal`.

**Cost.** None.

## partial-holders-separate-in-part

**Open: without an archive, partial holders lose, double or misplace a task of 0.3.0.**

**Found by** an independent tester of the fixes of items.

**How it showed.** Two tasks with one id had three to five partly concurrent moves, and no tablet stored all their last boards. A late archive corrected the result.

**Cause.** A tablet separates tasks only if it stores the last board of each, and every board of a separated one. A separation on part of the history therefore stays when another concurrent move arrives.

**Left.** Letting [partial holders separate](items.md#upgraded-tasks-merge-or-lose-moves) fixed only the simpler histories. These fail with and without it.

**Test.** `partial_holders_replace_task_with_twin`, `partial_separation_doubles_task` and `partial_separation_ignores_later_move` are expected failures.

**Cost.** None.

## restored-value-beats-edit

**A restored value beat the edit that had overwritten it.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** An edit one stamp above a written-off value arrived after the reissue, and was lost.

**Cause.** A restored value takes the next stamp if it must beat a greater substitute.

**Fix.** An archive [compares each change of such a task](write-offs.md#move-revives-substitute) with its log, where a client's value outranks a restored one with its stamp.

**Test.** `restored_value_beats_later_edit`.

**Cost.** Not measured.

## retitled-twin-stays-on-two-boards

**A task of 0.3.0 with a twin stayed on two boards, or survived its delete.**

**Found by** an independent tester of the fixes of items.

**How it showed.** Its title had been edited, and one of two concurrent operations gave it a successor. 0.4.0 does not have it.

**Cause.** Only initial values told the two creates apart, so the archive could not prove that the successor was of the same task.

**Fix.** Of several creates that fit, the one counts from which a chain of moves leads to the arrival, unless a write-off has broken such a chain.

**Test.** `retitled_twin_stays_on_two_boards` and `retitled_twin_survives_delete`.

**Cost.** Not measured.

## returned-task-is-lost-to-namesake

**A task of 0.3.0 that had returned to its board was lost to the succession of its namesake.**

**Found by** an independent tester of the separations. 0.4.0 has it too.

**How it showed.** Of two tasks with one id, the first moved away and back, and concurrently to a third board. The second moved to that third board, and concurrently to the board of the first. Only the second remained.

**Cause.** The second task got a successor. The delete of that succession won in all slots that the third board linked. A late separation restored a task only if its last board had a positive `task_balance`, and two concurrent departures had cancelled the create and the return.

**Fix.** If the winning key is the delete of a succession whose task the log identifies, the balance of the last board is not consulted.

Random histories of such pairs still lost tasks, so [one rule](items.md#namesakes-exchange-operations) has replaced this one.

**Test.** `returned_task_is_lost_to_namesake`, and `a_returned_task_outlives_the_succession_of_its_namesake`.

In 84 runs of the tester's fuzzers with 400 ids each, this fix and [another](items.md#two-archives-replace-task-with-namesake) lowered the ids with a lost task from 182 to 175. The two new duplicates also show without them, when those runs are repeated.

**Cost.** Not measured.

## reused-id-blocks-join

**K53: An id that was reused for many large items made its board impossible to join, or made the sender panic.**

**Found by** an independent model tester of stress.

**How it showed.** After 100 items of 250 kB with one id, each deleted before the next, every meeting of a joiner failed. With 105,000 field names under one id, the sender panicked.

**Cause.** All slots of an id share a frame, but the sender measured each slot alone. So many small ones went to the compact encoder, which limits its models only between ids. The receiver refused more than 17 MiB.

**Fix.** The slots of an id are measured together, and get a bulk frame of their own. A receiver accepts 1 GiB in chunks, and its memory still follows the bytes that arrive. That also lets a tablet join a board with an item above 16 MiB.
Bounds within an id would remove the limit, but a sender of 0.4.0 would misread such a resume position and skip slots.

**Tests.** The cases `reused_id_blocks_join` and `reused_id_panics_sender`, and the audit's case `merged-item-above-frame-limit`.

**Cost.** An enrolled peer can make a receiver buffer 1 GiB. Not measured otherwise.

## roll-back-keeps-task-index

**K5: after one failed read or write, a step was shown without its repair.**

**Found by** an independent model tester of new simulator seeds.

**How it showed.** After one `EIO` or a full disk during a meeting, a tablet showed 60 tasks on two boards each, or draws without the edits of their transactions. Later meetings and a restart did not correct it.

**Cause.** `Replica::roll_back` restored the state but not `task_index`. The index had already seen the unrepaired boards, so it found no difference when the step was applied again. A restart trusted the stored boards.

**Fix.** A roll-back creates the index from the flushed state, as a start does. It also resets the other values that derive from staged state: the expiry's position, the prepared transfer, the measured cache and the cache cutoff. It destructures `Replica` without `..`, so a new field must be classified. The first start on a store of an earlier release checks all tasks again, which writes the repairs that 0.4.0 skipped.

**Test.** `tests/meetings/store_failures.rs` fails each store call of a step and of a meeting in turn. The cases are `failed_read_skips_repair`, `full_disk_skips_repair` and `upgrade_writes_skipped_repair`.

**Cost.** The index is built again after each roll-back. Not measured.

## separated-task-survives-late-delete

**A separated task of 0.3.0 came back after its delete.**

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** A late move made the archive give the kept task a birth too. A tablet then deleted that task under its old key, and it stayed.

**Cause.** The archive passed a delete on only from a board that had held one task.

**Fix.** If all tasks of that board are separated, the delete goes to the one that had the key last.

**Test.** `separated_task_survives_late_delete`.

**Cost.** Not measured.

## separation-duplicates-task-with-successor

**A separated task of 0.3.0 showed twice after a concurrent succession.**

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** An archive returned a task to its board, while a tablet gave it a successor on another.

**Cause.** The two get different births.

**Fix.** The archive deletes the separated task, unless a client has changed it since. Then both stay.

**Test.** `separation_duplicates_task_with_successor`.

**Cost.** Not measured.

## separation-misdirects-edit

**A separated task's edit went to the other task.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Each of two merged tasks had an edit that was concurrent with its move. One was lost, and the other was on the wrong task.

**Cause.** The separation read only the payloads of the moves.

**Fix.** It attributes each `set` to the tasks that had reached its board, and gives each task its own latest values. It repeats that at each change while the merged slot has its task.

**Test.** `separation_gives_edit_to_other_task`.

**Cost.** Not measured.

## separation-splits-one-task

**An archive split one task of 0.3.0 in two.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Two tablets had concurrently created one id on one board, and both moved it to the same board.

**Cause.** The separation of merged tasks took different create stamps for different tasks.

**Fix.** It traces each move to the board of its create, and separates only tasks from different boards.

**Test.** `separation_splits_one_task`.

**Cost.** Not measured.

## separations-correct-each-other

**Two kinds of separation could correct one task's values without end.**

**Found by** the item model, once it ran late separations, before they were released.

**How it showed.** An archive wrote one repair after another, which gave a task the values of two origins in turn.

**Cause.** The separation of a merged slot keeps the task that was created last, and the late separation kept the one with the winning move.

**Fix.** While the slot has the mark of a merge, both keep the same task.

**Test.** `devices_show_one_copy_with_every_edit`, in the workload `ReusedAcrossUpgrade`.

**Cost.** None.

## sequential-moves-merge-namesakes

**K9: three sequential moves destroyed a task of 0.3.0.**

**Found by** an independent model tester of items.

**How it showed.** One transaction of 0.3.0 had created `1` on two boards. One task moved to the board that the other had left, and the other vanished.

**Cause.** The mover compared its task only with the destination's forwarding record, which has no values.

**Fix.** It also compares it with the slots that the record leads to, with the board of each one's create, and with an archive's record that they differ. It never enters a slot that has a successor.

**Left.** A mover that stores neither the other task's board nor the path of its own cannot tell this from a return, and takes it for one. A later conflict on that board then joins the two, until an archive [separates them](items.md#upgraded-tasks-merge-or-lose-moves).

**Test.** `sequential_moves_destroy_upgraded_task`, and `a_task_does_not_merge_with_the_forwarding_record_of_its_twin`.

**Cost.** Not measured.

## set-before-losing-delete

**K30: a `set` in the transaction of a delete that lost was dropped.**

**Found by** an independent model tester of items.

**How it showed.** One transaction set `status` and deleted the task. A later move won, and the task had the old status.

**Cause.** A slice has one operation for each item, and a delete has no fields.

**Fix.** Such a delete is encoded as a repair with the written fields and the delete's key alone. No other repair has that form, so this release reads it as a client's `set` and `delete`. Release 0.4.0 merges it to the same items.

**Test.** `set_before_losing_delete`, `late_writes_win_among_mixed_releases`, and `a_set_counts_if_the_delete_of_its_transaction_loses`.

**Cost.** A device on 0.4.0 omits such a delete from history.

## snapshot-drops-items-after-suffix

**K2: A snapshot silently dropped the items after an id with a suffix.**

**Found by** two independent model testers, of items and of the clients' record.

**How it showed.** A board had the items `1` and `1~xxxxxxxx`. A joiner, or a stale tablet, lacked `10` to `19` and `100` for good, and passed that on.

**Cause.** Slots are ordered by their key, whose id has no suffix. When a frame ended at a suffixed item, `receive_slots` continued after the id that clients see, and discarded the slots below it.

**Fix.** `Piece::get_id_range` gives every bound from the key. A slot outside its range ends the session. For a receiver of 0.4.0, the sender ends a range wherever that release would skip a slot.
Boards that are already truncated are [replaced](items.md#upgrade-keeps-damaged-boards).

**Tests.** `meetings/snapshots.rs`; the model test, whose ids are now prefixes of each other and get suffixes; the cases `join_drops_items_after_suffixed_id` and `rebase_drops_shown_items`.

**Cost.** For a receiver of 0.4.0, one more run header for each such id. Not measured.

## succession-destroys-twin

**A tablet took a second task of 0.3.0 for a concurrent move of the first.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Two equal tasks from one transaction had passed through one board in turn. After the upgrade, one was gone.

**Cause.** The first [fix of duplicated successors](items.md#successor-duplicates-task) joined them unless the slots showed a difference, and this tablet stored none that did.

**Fix.** Tablets keep the rule of 0.4.0. Only an archive decides the other cases, from every create and move in its log.

**Test.** `succession_destroys_twin`.

**Cost.** A tablet that knows of an archive shows such a duplicate until they meet.

## succession-of-0-4-beats-later-move

**Open: a device of 0.4.0 lets the succession of a task of 0.3.0 beat a later move.**

**Found by** the model that rewrote the separations, with random histories on real nodes.

**How it shows.** The task stays on the board of the earlier move, with all its values.

**Cause.** Release 0.4.0 deletes the old key above the later move, and does not pass that move on to the successor.

**Fix.** None has been tried. A [separation](items.md#namesakes-exchange-operations) corrects the board only if two tasks have shared a slot. It could run for every task with a successor, at the cost of a search of the log for each of its changes.

**Test.** `succession_of_0_4_beats_later_move`, an expected failure.

## successor-deletes-merged-namesake

**The successor of a task of 0.3.0 deleted its merged namesake.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks with one id moved concurrently to one board, and a later, concurrent move took one to the board that the other had left. The other was then on no board.

**Cause.** The succession deletes the old key, which both tasks share. An archive separated only a result that some board showed. A client's delete of one task had the same effect.

**Fix.** An archive also separates the tasks of a deleted key: each returns to the board of its last move, unless a delete on its own path may have meant it.

**Test.** `successor_deletes_merged_namesake`, and `tests/items/separations.rs`.

**Cost.** Not measured.

## successor-duplicate-without-archive

**Without an archive, a task of 0.3.0 still stayed on two boards.**

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** As [with one](items.md#successor-duplicates-task).

**Cause.** Only an archive searched its log.

**Fix.** A tablet that knows of no archive does so too, since it holds the whole causal past of its boards.

**Test.** `upgraded_task_duplicated_without_archive`.

**Cost.** Not measured.

## successor-duplicates-task

**K10: a task of 0.3.0 stayed on two boards for good.**

**Found by** an independent model tester of items.

**How it showed.** One move gave the task a successor, while another tablet moved it away and back, or after two equal moves. Every device showed both copies.

**Cause.** The old task was overruled only if its slot was hidden and its balance of arrivals negative.

**Fix.** Otherwise an archive overrules it, once its log shows that only that task has ever reached the slot. [A tablet cannot tell](items.md#succession-destroys-twin), so both copies show until then.

A new random test then found a lost edit, in 40 of 20,000 histories. Of two successors, the loser passed its edits on only when its own slot changed, and by then no key may yet lead to the winner. A change of the old task's slot now checks every slot of the losers too.

**Test.** The two cases `upgraded_task_duplicated_*`, and `random_moves_among_boards_that_have_held_the_id_leave_one_task_with_every_edit`.

**Cost.** Not measured.

## suffix-outlives-delete

**K90: within a transaction, a suffix outlived the other item.**

**Found by** an independent model tester of items.

**How it showed.** One transaction deleted `1` and created `1` beside `1~xxxxxxxx`. The id then named the other item.

**Cause.** `remove_item` freed the id without passing it on.

**Fix.** The earliest suffixed item gets the id at once. Its suffixed id stays valid until the transaction ends.

**Test.** `suffix_outlives_delete_in_transaction`.

**Cost.** Not measured.

## tablets-lose-successor-of-namesake

**Open: without an archive, concurrent moves hide one of two tasks of 0.3.0 with one id.**

**Found by** a developer of items, in seeds of the namesake model beyond those that its test runs. The first is 3443, with no archive.

**How it showed.** A tablet moved one task away, and the other through a third board to the board that the first had left. Concurrently, another tablet moved the first task to that third board. Both stored all boards, and the second task was missing. Meetings with an archive brought it back. 0.4.0 loses the first task, and shows the second twice.

**Cause.** Not traced.

**Fix.** None, and no code was tried.

**Test.** `tablets_lose_successor_of_namesake`, an expected failure.

**Cost.** None.

## transfer-resumed-at-0-4-stays-verified

**A state transfer that continued at a device of 0.4.0 left its boards verified.**

**Found by** an independent model tester of the fixes.

**How it showed.** A transfer started at an upgraded archive, was cut, and continued at an archive of 0.4.0. The tablet listed an accepted overdraw, also after all devices were upgraded.

**Cause.** An earlier fix marked a transfer as unverified only if it started at a device of 0.4.0. The resumed slots have the wrong stamps too.

**Fix.** Each piece from such a device marks the staged transfer as unverified.

**Test.** The case `transfer_resumed_at_0_4_stays_verified`.

**Cost.** The boards of that transfer are downloaded again. Not measured.

## twins-stay-pending-without-archive

**Open: twins of 0.3.0 with different titles stay pending until an archive has them.**

**Found by** an independent tester of the fixes of items.

**How it showed.** One was moved and concurrently edited while the other moved, and no tablet showed either. After edits of both titles, moves without any conflict also hid one.

**Cause.** Probably, the source slots have no values that tell the two apart. The second history is a cost of withholding the possible duplicate of a successor: `contradicts_create` compares only values with the stamp of the create.

**Left.** No fix has been tried. The withholding stays, since the duplicate that it prevents is a wrong answer.

**Test.** `twins_stay_pending_without_archive` and `retitled_twin_is_withheld` are expected failures.

**Cost.** None.

## two-archives-replace-task-with-namesake

**A separation by a second archive gave a task of 0.3.0 the values of its namesake.**

**Found by** an independent tester of the separations. 6bc7f62 kept both tasks, on swapped boards.

**How it showed.** One transaction of 0.3.0 created an id on two boards. Both tasks moved concurrently to one board, and the first also elsewhere, which gave it a successor. The first then had the title of the second.

**Cause.** An archive that did not know the successor separated the first task, and overwrote its values in the old slot with those of the kept task. `encode_late_edits` took these corrections for edits and copied them to the successor. Equal create stamps give both tasks the same successor key.

**Fix.** If the old slot has the separation mark of the board on which the successor started, a value whose stamp is just above the successor's is not copied. A correction has that stamp.

The rule missed edited fields. A separation now also [corrects the successor](items.md#namesakes-exchange-operations).

**Test.** `two_archives_replace_task_with_namesake`, and `the_corrections_of_a_separation_stay_off_the_successor_of_the_separated_task`.

**Cost.** Not measured.

## unknown-past-redirects-operations

**An edit or a delete of a task of 0.3.0 went to its namesake after a long log or a write-off.**

**Found by** an independent tester of the fixes of items.

**How it showed.** After 5,000 unrelated transactions, the archive moved the 27th and later edits of a task to its namesake. After a write-off, a delete removed the namesake.

**Cause.** All operations on an id shared one limit for the walks of their causal pasts, and each walked the same entries. A walk also ended at a placeholder. An unknown past then counted as every lower stamp, and the separation enforced that guess.

**Fix.** An operation inherits the past of one that it follows. A walk passes a placeholder by its predecessor and the dependencies of its reissue. If a past is still unknown and several tasks have reached the slot, nothing is separated.

**Left.** Beyond 131,072 walked entries, such tasks stay as ordinary repairs leave them. The log does not say whether another device saw a written-off entry or only its placeholder. It counts as unseen unless the slot would be empty, or a [delete states more slices](write-offs.md#reissued-move-deletes-twin).
So an operation on a board with two arrivals, one of them written off, can still reach the wrong task. Preferring the reissued arrival was built, changed none of these, and was removed.
With the fix of [twins' values](write-offs.md#write-off-restores-values-of-twin), 16 random runs with a write-off and 150 ids each had 12 faults, and 49 before. In one of those histories the fault is new.

**Test.** `long_log_sends_edits_to_namesake`, `unrelated_write_off_deletes_namesake`, `reissued_move_is_deleted_as_namesake` and `write_off_sends_edit_to_namesake`.

**Cost.** Not measured.

## unverified-rebase-drops-items

**A rebase on a truncated snapshot removed items that the tablet had shown.**

**Found by** an independent model tester of the fixes.

**How it showed.** A stale tablet with a correct board met an upgraded crew mate whose board 0.4.0 had truncated. It lost 11 items.

**Cause.** A rebase took any unverified snapshot.

**Fix.** A rebase with unverified snapshots is first tried on a copy of the state. Slots are never removed, so a board that then lacks the slot or the create of a shown item is truncated, and its snapshot is dropped.
Refusing every unverified snapshot would keep each stale tablet behind a gateway of 0.4.0 waiting, although few boards are damaged.

**Test.** The case `unverified_rebase_drops_shown_items`.

**Cost.** The tablet stays stale until it meets a holder with the whole board. Damage that it cannot detect shows until the board is [replaced](items.md#upgrade-keeps-damaged-boards).

## upgrade-audit-shows-task-twice

**An old repair's mark left a task on two boards of an archive.**

**Found by** the audit in `.ci/run upgrade`, on `00b83ed`, and again in a run that started on 0.4.0.

**How it showed.** An archive that had lost its disk applied its history in another order, and showed a task on two boards. In one run the copies were still in its store at the end.

**Cause.** `aa85244` let a superseded key replace the higher keys of its board, since a repair of 0.5.0 has a slice on each board that it marks. Those of 0.3.0 and 0.4.0 also mark a board
that the task has left, without a slice. If a concurrent move had taken the task back there, the mark replaced the only key that led to that copy, and no slot was due. An archive indexes only due slots.

**Fix.** A repair of 0.5.0 flags its marks as settled, which 0.4.0 ignores. A mark without that flag neither replaces a higher, open key nor settles one that it stands for, so the slot is due.
After a state transfer, a mark that has replaced such a key stays open. The first version did only that for repairs too, and a tester showed that a second old repair settled the key again.

**Test.** `regressions/safety/old_mark_hides_returned_task.py`, `second_old_mark_hides_task.py`, and `a_mark_without_a_slice_on_its_board_keeps_the_link_to_a_later_move` in the item tests.

**Cost.** One further repair when an old mark or a transfer meets such a key. Not measured.

## upgrade-keeps-damaged-boards

**Boards that release 0.4.0 had damaged would have stayed wrong after an upgrade.**

**Found by** a model reviewer of the design.

**How it showed.** The real 0.4.0 binary [truncates a board](items.md#snapshot-drops-items-after-suffix) or [doubles a draw](joins.md#join-loses-dependency). With only those causes fixed, the board stays wrong, and each join copies it.

**Cause.** A board is never computed again, and nothing in it shows the damage.

**Fix.** The first start marks the boards and the staged and retained snapshots of a tablet or gateway as *unverified* (`state/verification.rs`). It also drops head summaries and incomplete snapshots, and adds the boards'
unarchived heads to the dependencies. The mark travels with each snapshot, and one from a tablet or gateway of 0.4.0 has it too. An unverified board is shown, written and served as before, and replaced on its own, at the visible cut:

| Source | When |
|---|---|
| The log | At once, if it has the board's whole history. Without an archive it always has. |
| A snapshot from an archive of any release, or a verified one from an upgraded peer | In a meeting, after all data that any device waits for. The request has its own round, so a live session keeps catching up. |

Comparing hashes first would save most of the bytes, but needs both boards at one cut and a new request. [Relays](items.md#upgrade-never-heals-behind-courier) carry these snapshots too.

The same mark covers a tablet of 0.3.0 with write-offs, whose snapshots could have their effects. An independent model tester of the operator's tools found that such a tablet kept a written-off draw for good, and that a newcomer
that joined from it counted the reissue twice.

**Tests.** The cases `upgrade_heals_truncated_boards`, `upgrade_heals_doubled_count`, `upgrade_heals_without_archive`, `upgrade_heals_in_short_windows`, `upgraded_tablet_keeps_written_off_draw` and `join_after_upgrade_applies_reissue_twice`.

**Cost.** Each upgraded tablet and gateway downloads its boards once. Until then it sends neither state transfers nor frames with a dictionary.

## upgrade-never-heals-behind-courier

**A damaged board was never replaced if its tablet met only a courier.**

**Found by** an independent model tester of the fixes.

**How it showed.** After 30 daily round trips, an upgraded tablet still lacked the 11 items that 0.4.0 had dropped.

**Cause.** Only direct peers were asked for [verified snapshots](items.md#upgrade-keeps-damaged-boards).

**Fix.** A tablet that hears of archives only through others, and needs no other snapshots, names 32 unverified boards at a time in its join request. That request starts with the hop count 10, so relays keep and serve it after the joins.
A relay replaces an unverified snapshot that it carries by a verified one.

**Test.** The case `upgrade_never_heals_behind_courier`.

**Cost.** One round trip of the chain for each 32 boards. Not measured otherwise.

## upgraded-task-shows-twice-before-repair

**A task of 0.3.0 showed twice until an archive's repair arrived.**

**Found by** the model that fixed the successors.

**How it showed.** One move gave the task a birth, and concurrent moves took it away and back. Two tablets showed both copies until they met the archive.

**Cause.** The old slot then equals one that an unrelated task with the id has reached. Only a complete log tells them apart, which a tablet that knows of an archive does not keep.

**Fix.** Joining the copies without that proof would destroy the unrelated task. A tablet instead lists the copy with the earlier move as pending, unless their creates differ. The archive then joins them, or records that they are different.

**Test.** `upgraded_task_shows_twice_before_repair`.

**Cost.** One of two tasks that one transaction created with equal values can be pending until then.

## upgraded-tasks-merge-or-lose-moves

**K31: two tasks of 0.3.0 with one id merged, and an earlier move beat a later.**

**Found by** a model that checked the release against its manual.

**How it showed.** Concurrent moves of two such tasks to one board left one task. A move that gave a task a successor beat a later move, which was listed with `winner` `null`.

**Cause.** Tasks without a birth share a slot. A successor took over the old task's edits, but not its moves.

**Fix.** A successor now takes over the moves too, also those of a second successor, so the latest wins and the successor's slots report the conflict. The identity stays the one that 0.4.0 chooses. Deleting the successor instead would leave no task in a mixed fleet.

An archive separates two merged tasks by [their origins](items.md#separation-splits-one-task) in its log. One gets a birth and a suffix, and the other its own values back.

If the result has moved on, the archive traces each origin through its log, and returns the missing task to the board of its last move. A delete of the old task reaches the successor if the log shows that a client meant it for that task: successions and repairs write deletes too.

Later fixes cover a [deleted result](items.md#successor-deletes-merged-namesake), [operations that arrive after a separation](items.md#late-edit-overwrites-separated-namesake), and [edits on a board that has held both](items.md#edit-on-shared-board-reaches-namesake).

[One rule](items.md#namesakes-exchange-operations) has since replaced these separations. A tablet that knows of no archive applies it too.

**Left.** That tablet must store the last board of each task, and each board of one that is already separated.

**Test.** `upgraded_items_merge`, `upgraded_lost_move_has_no_winner`, `merged_upgraded_tasks_move_on`, `mover_without_either_path_merges_twins`, `successor_beats_later_delete`, and `tests/items/upgrades.rs`.
Without an archive: `merged_tasks_stay_without_archive` and `merged_tasks_stay_on_partial_holders`.

**Cost.** Not measured.

## verification-discards-carried-snapshot

**A relay discarded the snapshot that a joiner waited for.**

**Found by** an independent model tester of the fixes.

**How it showed.** A relay carried a snapshot from a holder of 0.4.0, and had a short window with an archive on each trip. The join was still open after 20 round trips.

**Cause.** [An earlier fix](items.md#upgrade-never-heals-behind-courier) made relays replace their unverified snapshots. The first verified piece discarded the complete snapshot, and the holder completed it as unverified again.

**Fix.** If a device waits for the snapshot, the session buffers the verified pieces, and stages them only when the last has arrived.

**Test.** The case `verification_discards_carried_snapshot`.

**Cost.** That replacement does not resume while the device waits, so each shorter window repeats its bytes, ahead of the archived entries of unrequested boards. Not measured.
