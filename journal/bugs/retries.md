# Repeated requests

A duplicate was undone by new writes, which conflicted in turn. Release 0.6.0 [excludes it](../decisions/repeated-requests.md), which also fixes the cases that these entries leave open.

## ambiguous-retry-stays

**A retry stays after a slow clock, on another item, or on a namesake of 0.3.0.**

**Found by** a fixer of retries, in the [conditions for undoing one](retries.md#retry-beats-unseen-edits).

**How it showed.** A restored tablet repeated a `set` while it did not show the first commit. The retry overwrote for good:

1. the tablet's own later edit, after a first commit from a slow clock;
2. a task that a crew mate had created under that id, concurrently with the first commit;
3. a crew mate's later edit of a task of 0.3.0, whose namesake had moved.

**Cause.** In 1 and 2, neither copy follows the other, so only the clock says which is the retry. If the other is, a write-back would undo a first commit over a write that it follows.
In 3, the log does not say which operations belong to which task.

**Left.** No code was tried. In 2, "replacement, request, restore, retry from a slow clock" leaves the same entries, and the request must win there.

**Test.** `retry_stays_after_slow_clock`, `retry_stays_on_other_item` and `retry_stays_on_upgraded_namesake` are expected failures.

## backup-before-fast-write-keeps-retry

**A retry stayed if the backup predated a fast clock's write.**

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A peer's clock was an hour fast, and the retry came after 20 minutes. It overwrote a crew mate's edit for good, as on 0.4.0.

**Cause.** By the code, `group_repeated_requests` sorts the copies by their entries' stamps. The future stamp raises only that of the first commit, which is then marked as the retry.

**Fix.** Copies with the same targets are sorted by the stamps of their writes, if all of those agree. The [rule for a copy behind a stamp](retries.md#fast-peer-keeps-retry) still applies.

**Test.** `backup_before_fast_write_keeps_retry`, and `a_first_commit_behind_a_future_stamp_precedes_a_retry_with_a_lower_entry_stamp`.

**Cost.** Not measured.

## compensation-waits

**An unrelated transaction delayed the compensation of a repeated draw.**

**Found by** an independent model tester of recent fixes.

**How it showed.** A tablet was restored again, and got back both commits of a draw. The count was 34 instead of 37 until its next meeting with an archive, or a relay's round trip.

**Cause.** It is the cost of [another fix](retries.md#second-restore-compensates-twice): the tablet waits while it lacks a later own entry, or has that only trimmed.

**Fix.** It does not wait for an entry that its log covers on a board of the compensation, unless the entry has the compensation's slice there.

**Left.** It still waits for an entry in a gap of its log, or for a trimmed one with exactly the opposite additions. Either may be the compensation.

**Test.** `unrelated_entry_delays_compensation`. `trimmed_compensation_is_repeated` checks the wait.

**Cost.** Not measured.

## fast-peer-keeps-retry

**Another device's fast clock made a retry stay.**

**Found by** an independent model tester of recent fixes.

**How it showed.** A restored tablet's retry overwrote a crew mate's edit for good. Its own clock was right, but it held a stamp from a clock that was 3 s fast at the first commit.

**Cause.** A copy that is behind a stamp may be a retry from a slow clock, so the archive [undid neither](retries.md#retry-beats-unseen-edits).

**Fix.** It needs no clock if each write between the two copies is from another device and causally follows the lower copy. Such a write is later than the request, whichever copy is the retry.

**Left.** After such a first commit, the retry stays if it has overwritten a write of its own device, or one that is concurrent with the first commit. A retry from a slow clock leaves the same entries, and there the request must win.
For that reason the stamps of the operations cannot replace that of the entry.

**Test.** `fast_clock_of_peer_keeps_retry`, and `a_copy_behind_a_stamp_is_the_first_commit_only_for_the_edits_that_follow_it`.

**Cost.** For such a retry, one walk of the causal past for each overwritten write. Not measured.

## first-commit-counts-as-retry

**A first commit or an own create can count as a retry.**

**Found by** an independent model tester of the fixes of retries.

**How it showed.** Three histories. The first two pass before the commit `0788557`, which is kept since the bugs that it fixes need no wrong clock on the tablet.

1. With a slow clock at two retries on one task, one retry stayed over a confirmed edit.
2. After two restores, a retry from a slow clock on a replaced supply cancelled the draw on the live one.
3. A tablet drew, restarted and replaced the supply. After a restore, its retried draw counted on the new supply.

**Cause.** From the code: (1) `sort_copies` prefers the stamps of writes to those of entries. (2) `follows_unknown_requests` also holds for a first commit after an earlier restore. (3) `collect_own_creators` takes any create under another writer for a retried one.

**Fix.** None, and no code was tried. For the third, test whether the request of that create has several copies.

**Test.** The expected failures `slow_retry_blocks_write_back`, `second_restore_cancels_draw` and `restart_before_recount`.

**Cost.** None.

## gateway-never-compensates

**A restored tablet that had become a gateway never compensated a repeated request.**

**Found by** an independent model tester of the fixes of the store.

**How it showed.** The tablet retried a draw, left its last board and was dialed by a crew mate. The draw counted twice.

**Cause.** The first version of the compensation skipped gateways, which write no entries.

**Fix.** A gateway that must write a compensation first drops its cached boards, as it does before a user's write.

**Test.** `boardless_tablet_never_compensates`.

**Cost.** That gateway downloads its boards again.

## namesake-blocks-write-back

**A retry stayed because of a task with the same id on another board.**

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet repeated a `create` on one board and a `set` of a task with that id on another. The `set` overwrote a later edit for good.

**Cause.** A retried create [stays](retries.md#write-back-deletes-live-item), with the other retries on its items. The archive compared tasks by their ids alone.

**Fix.** It also compares the boards on which they were created.

**Test.** `namesake_blocks_write_back`.

**Cost.** Not measured.

## own-edit-ties-with-write-back

**A tablet's own edit tied with an archive's write-back of its retry.**

**Found by** an independent model tester of recent fixes.

**How it showed.** A restored tablet that held a future stamp repeated a request, met a crew mate and edited that field, all in one second. The edit was undone until the archive had it.

**Cause.** A regression of [another fix](clocks.md#edit-burst-beats-later-edit). An edit skipped no stamp after an own request that the device did not take for a retry. Directly after a restore, it cannot tell.

**Fix.** A run forgets its own writes when it marks a retry. An edit before that needs no skip: the marker follows it, so an archive has it before any write-back.

**Test.** `an_own_edit_in_the_second_of_a_retry_beats_the_write_back_of_an_archive`.

**Cost.** None.

## repeated-close-is-not-written-back

**A retried closing of a board undid its reopening.**

**Found by** an independent model tester of storage and retries.

**How it showed.** A restored tablet showed its closing and the reopening, retried the closing, and met an archive. The board stayed closed.

**Cause.** The tablet left the closed board before its [write-back](retries.md#retry-after-trimmed-return-reverts-edit), which needed the slots. A closing also lists fingerprints of the items, so after any edit its copies did not count as one request.

**Fix.** A write-back is built from the retry alone, also for a board that was left. A tablet leaves no closed board while one may follow, and the comparison omits fingerprints.

**Test.** `repeated_close_is_not_written_back`, and `a_retried_rename_and_closing_keeps_the_later_name_and_reopening`.

**Cost.** Not measured.

## request-id-twice-after-restore

**K8: after a restore, a `request_id` applied twice.**

**Found by** an independent model tester of operations, and a release check.

**How it showed.** A restored tablet repeated a draw before its transaction had returned, or after it had returned trimmed, and the draw counted twice for good. A repeated `POST /v1/boards` created a second board.

**Cause.** A restored device cannot tell a retry from a first request until it holds the entry whole, and it must commit meanwhile. A board's request id never left the device.

**Fix.** Once the author shows several whole entries with one request hash and equal additions, it commits a compensation with the opposite additions for each but one. The compensation's own hash derives from the request's and its index, not from a dot, so a reissue changes nothing, and the same rule cancels a compensation that a further restore has repeated. Peers of 0.4.0 apply it as any entry.

A board that is created with a `request_id` gets an entry without operations that carries the hash.

What no fix can give: until the first entry returns, the retry has a new id and the count is wrong; a repeated `set` or `move` beats later edits, which are then [written back](retries.md#retry-beats-unseen-edits); and a board that is created again before then exists twice. The device has no information that distinguishes those from first requests, and its writes must stay available.

**Test.** `retry_before_meeting_after_restore`, `request_id_unknown_after_trimmed_return`, `board_request_id_after_restore`, and 60 random histories in `tests/meetings/restores.rs`.

**Cost.** One entry for each board that is created with a `request_id`, and one scan of the own entries when some return. Not measured.

## restoration-drops-written-back-value

**A task that returned after an expiry had the value of a retry, not of its write-back.**

**Found by** an independent model tester of retries, before any release had it.

**How it showed.** A retried `set` and `move` was written back, the task was deleted, and an archive of 0.4.0 expired it. When a late move beat the delete, the task returned with the retry's value.

**Cause.** A [write-back](retries.md#retry-after-trimmed-return-reverts-edit) that returns an item has the form of a repair. The archive's search of its log took its values for substitutes.

**Fix.** The search counts them as originals. It recognizes that repair by its single key, which has the stamp of the operation.

**Test.** `restoration_drops_written_back_value`.

**Cost.** None.

## restore-compensates-old-draw

**A restore compensated a request that 0.4.0 had doubled long before.**

**Found by** an independent model tester of the fixes of the clients.

**How it showed.** A draw counted twice under 0.4.0, and a user added the difference back. The upgrade changed nothing, but a later restore of the tablet raised the count by the draw.

**Cause.** Only returned entries were searched for repeated requests.

**Fix.** The upgrade searches all own entries, so such a request counts once from then on, and no later event changes the count. A correction by hand is an ordinary addition, which no device can recognize, so it then counts as well. The changelog names that as an upgrade step, and the compensation is in the item's history. The tester's case expected that the correction replaces the compensation, which would leave every uncorrected draw doubled.

**Test.** `restore_compensates_old_draw`.

**Cost.** One scan of the own entries at the upgrade.

## retried-replacement-loses-edits

**A retried delete and create of one id destroys the live item.**

**Found by** an independent model tester of retries.

**How it showed.** A tablet replaced a supply, and a crew mate drew 15 of 40. The restored tablet met the mate and repeated the request. All devices ended at 40, without a conflict.

**Cause.** A retry that has created an item [stays](retries.md#write-back-deletes-live-item) whole, with the other retries on its id.

**Left.** No fix was tried. Undoing only the delete would show both items, but split the retry.

**Test.** `retried_replacement_resets_supply` is an expected failure.

## retried-swap-stays

**Retried moves that exchanged two tasks with one id stayed.**

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A restored tablet repeated three such moves. A crew mate's later moves and edits were lost on all devices, as on 0.4.0.

**Cause.** Since [retries are grouped by first board](retries.md#namesake-blocks-write-back), each group waits for the other to free the id.

**Fix.** A group may take an id that another frees. The groups that cannot be undone are removed until all others can.

**Test.** `retried_swap_stays`, and `retries_that_exchange_two_tasks_with_one_id_are_undone`.

**Cost.** Not measured.

## retry-acknowledged-without-sync

**K11: after a kill, a retry was acknowledged without a sync.**

- **Found by** an independent model tester of storage.
- **Symptom.** A power loss then removed the acknowledged transaction.
- **Cause.** A start replayed the write-ahead log from the page cache, and a repeated `request_id` writes nothing.
- **Fix.** A start syncs a log that is not empty, and completes and syncs the mirror, before it shows anything.
- **Test.** The regression case `retry_acknowledged_without_sync`.
- **Cost.** Not measured.

## retry-after-trimmed-return-reverts-edit

**K8: after a restore, a retry overwrote the edits that had followed its first commit.**

**Found by** an independent model tester of the record of requests.

**How it showed.** A restored tablet got its own transaction back trimmed from a crew mate, and its client repeated the request. The `set` committed again and overwrote the mate's later edit on every device.

**Cause.** Only a whole entry has the request hash. A trimmed entry, a state transfer and a snapshot have none, and the [compensation](retries.md#request-id-twice-after-restore) cancelled only additions.

**Fix.** While a device shows own entries without their hashes, it records what each request overwrites. Once it has them whole and finds a request twice, it commits a *write-back*:
an entry that gives each field and location of the retry its earlier value, with the successor of the retry's stamp. So it beats only what the retry has beaten. Items keep their births.

A retry is undone whole or not at all. It stays, as in 0.4.0, and with it the other retries on its items, if:

- it has created an item. A delete would also remove a concurrent create with the same birth, and the edits of users who took the item for real;
- the log has a write that it has beaten and that the device did not show, or a replaced value was pending or came from an unrecorded retry;
- it has moved or deleted an item without a birth, or another item has taken the freed id;
- the replaced values exceed 8 MiB, or a rebuild after damage has lost the records.

Three ways to remove the cause were rejected. A hash in trimmed entries would add 6 bytes to entries of about 7, and miss state transfers, snapshots and senders of 0.4.0.
The meeting that returns a trimmed entry cannot bring it whole, since the peer has no more. A request that cannot be checked cannot be dated earlier, since a first request must beat what its device shows.

**What remains.** Until the first entry is whole, the retry gets a new id and its values show. No fix exists: after a snapshot the device's state is the same whichever `request_id` the first transaction had, and it must accept a first request.
An [archive undoes](retries.md#retry-beats-unseen-edits) most retries that the device leaves.

**Test.** `retry_after_trimmed_return_reverts_edit`, and `tests/meetings/repeated_requests.rs` with 300 random histories; 8,000 passed once. `retry_after_trimmed_return_gets_new_id` is an expected failure.

**Cost.** One scan of the own entries when they have returned, and one of the log if a request was repeated. Not measured.

## retry-beats-unseen-edits

**K8: a retry stayed if it had overwritten an edit that its device did not show.**

**Found by** independent model testers of the record of requests and of retries.

**How it showed.** A restored tablet repeated a `set`, `move`, `create` or rename before any meeting, and a crew mate's later edit was lost on every device. A retry also stayed if it had
created a second item or moved a task of 0.3.0, or after a rebuild. The tablet's [write-back](retries.md#retry-after-trimmed-return-reverts-edit) itself beat a late move, or tied with an edit of 0.4.0.

**Cause.** Only the tablet undid a retry, once, and from what it had shown. Its log has gaps, so [searching that](retries.md#write-back-loses-edits) had lost data.

**Fix.** The tablet commits a *marker* for each retry that it finds: an entry without slices, whose request hash derives from the retry's dot. An archive then reads its log for the retry's items, and keeps following them.
The writes of retries and write-backs are *void*. While a void write wins with another value than the latest other write, the archive writes that value back, with the successor of the void stamp.
The outcome is thus a function of the log, and a write-back that has beaten a late edit is corrected like a retry. A tablet that knows of no archive has a log without gaps, and does the same.
An upgraded archive searches its log once for the markers that it has stored under 0.4.0 (`upgraded_archive_ignores_retry`).

The copy with the lowest entry stamp counts as the first commit. The retries that share an item stay together if:

- one does not follow its first commit, and it follows a write that the first commit does not beat, or names another birth, or the author's clock was behind a stamp or ran backwards, unless [causal order decides](retries.md#fast-peer-keeps-retry);
- one has created an item, or an item would have to be [deleted](retries.md#write-back-deletes-live-item);
- a written-off entry hides whether one follows its first commit;
- another item has taken the freed id, or several items of 0.3.0 have the id and one has moved.

**What remains.** The first condition has no fix. "Request, restore, edit, retry" with a right clock leaves the same entries as "edit, request, restore, retry" with a slow one. The edit must win in the first, and lose in the second by causal order.
Until an archive of this release has a late edit, the retry or the write-back still beats it: values merge by their stamps alone, also on 0.4.0, and no stamp is both above the retry and below an earlier edit.

**Test.** The four failing `retry_before_meeting_*` cases, `retried_move_of_upgraded_task_stays`, `rebuild_prevents_write_back`, `write_back_beats_unseen_move` and `write_back_ties_with_edit_on_0_4` pass.
`tests/meetings/repeated_requests.rs` has 200 random histories with two archives. Expected failures: `retried_create_leaves_second_item`, `retry_after_new_edit_stays`, `retry_stays_beside_0_4_archive` and `write_back_beats_move_until_archive`.

**Cost.** One entry for each retry. Once a fleet has a marker, an archive reads its whole log after each start and each new marker, 131,072 entries per delivery, and each new entry once more. Not measured.

## retry-cancels-draw-on-upgraded-supply

**A compensation cancelled the draw on a supply that 0.3.0 had replaced twice.**

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A tablet drew from the live supply, was restored, and repeated the draw on the earlier one. The draw counted zero times.

**Cause.** The copies were ordered by their births and then their bytes. Supplies of 0.3.0 have no birth, and the bytes start with the low bits of the incarnation.

**Fix.** The incarnation is part of the order.

**Test.** `regressions/safety/retry_cancels_draw_on_upgraded_supply.py`.

**Cost.** None.

## retry-names-other-birth

**A retry was not recognized if one of its items had been replaced.**

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet met a crew mate and repeated a request. Its delete destroyed the item that had taken the id of a task of 0.3.0, or a supply that had taken that of a task.
A transfer counted twice, also on its source, after its destination had been deleted and created again.

**Cause.** Two entries with one request hash are copies only if their values and additions are equal. That comparison includes each addition's birth, and the board of a supply or of a task of 0.3.0.

**Fix.** Additions are compared without births. Values are also equal if the entries name the same ids on the same boards.
All copies but one are compensated. A later copy whose author showed own entries without their hashes is a retry. Of the others, that with the latest births counts, since the lowest stamp may be from a slow clock.
A retry can count too if it adds to a supply that another run of its device has created, since a retried create discards the first addition.

A first version cancelled only the additions that copies share. In a random history with several restores, the draw then counted zero times.

**Test.** `retried_delete_of_upgraded_item`, `retried_transfer_draws_twice`, `a_transfer_to_a_replaced_supply_counts_once`, and random histories in `tests/meetings/restores.rs`.

**Cost.** One more scan of the own entries if a request was repeated. Not measured.

## second-restore-compensates-twice

**After a second restore, a repeated draw can count zero times for a while.**

**Found by** a fixer's run of an independent checker of the record of requests, with 20 restores.

**How it showed.** A request had committed twice. Some devices showed its addition twice, then once, then not at all, and then once again.

**Cause.** The tablet was restored again, got both commits back without their [compensation](retries.md#request-id-twice-after-restore), and wrote a second one. It cancels that only once it has both.

**Fix,** of a part. If all copies come from a lost disk, the tablet waits while it lacks a later own entry that an archive is known to have.

**Left.** If no peer tells it of the compensation, its state is the same whether or not its lost run has written one. It must write one in the second history, or the draw counts twice for good.
Additions do not merge by identity, also on 0.4.0, so two compensations cannot count as one. A counter's initial value does, but two devices' compensations of one counter would then count as one too.

**Test.** `trimmed_compensation_is_repeated`. `second_restore_compensates_twice` is an expected failure.

**Cost.** While it waits, the draw can count twice, and the tablet reads its own entries after each delivery. Not measured.

## write-back-after-fast-clock

**After a write from a fast clock, a write-back beat a later move and edit.**

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** A crew mate's move and `set`, ten minutes after a retry, were replaced by values from before the retry.

**Cause.** The [write-back](retries.md#retry-after-trimmed-return-reverts-edit) only had to be in the second of the retry. After a future stamp all writes of a task share one second.

**Fix.** Each of its writes has exactly the successor of the retry's stamp.

**Test.** `write_back_after_fast_clock_beats_later_edit`.

**Cost.** Not measured.

## write-back-beats-later-delete

**An archive's write-back beat a delete in the second of a retried move.**

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet repeated a move before any meeting. Another device received it and deleted the task in the same second. The archive got the marker before the delete, and the task returned for good. 0.4.0 keeps the delete.

**Cause.** Such a retry does not reserve the successor of its stamp, so the delete ties with the write-back, and loses. No write-back [deletes](retries.md#write-back-deletes-live-item), so none corrects it.

**Fix.** A delete skips the successor of its task's location stamp. One from 0.4.0, or a concurrent one, can still tie. The archive then repeats it above the write-back, since it has beaten every retry.

**Test.** `write_back_beats_later_delete`, and `a_delete_in_the_second_of_a_retried_move_beats_the_write_back_of_an_archive`.

**Cost.** Such a delete is built twice. Not measured. After a tie, the task shows until an archive has the delete, and edits of that time are deleted with it.

## write-back-deletes-live-item

**An archive's write-back deleted a live item, and many retries slowed the archive.**

**Found by** an independent model tester of [that fix](retries.md#retry-beats-unseen-edits), before any release had it.

**How it showed.** A retry brought a deleted item back, a user edited it, and the archive deleted it. Or a user deleted the original of a retry's second item, and the archive deleted the second.
After 1,000 retries and 12,000 edits of one field, an edit and a meeting took 0.58 s instead of 0.05 s.

**Cause.** The archive restored the state without the retry, although users had acted on the state with it. It also read all versions of a field for each retry.

**Fix.** No write-back deletes an item, unless a user's delete has [beaten every retry](retries.md#write-back-beats-later-delete). A condition on the log cannot replace that, since the user's transaction can arrive after the write-back.
The archive reads only the latest versions of a field, once, and shares the walks of the causal past among the retries of one writer.

**Test.** `write_back_deletes_edited_item`, and `the_item_of_a_retried_create_is_never_deleted`. No test measures the time.

**Cost.** A second item stays, as does an item that a retry or a write-back has brought back after a delete. So do the other writes of that retry. `retried_create_leaves_second_item` is an expected failure.

## write-back-duplicates-task

**The write-back of a retried delete duplicated a task, or undid a later delete.**

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** A restored tablet retried a `delete`, and a crew mate moved or deleted that task ten minutes later. It then showed twice, or came back.

**Cause.** The [write-back](retries.md#retry-after-trimmed-return-reverts-edit) created the item again with a new birth, which no operation on the old one reaches.

**Fix.** It writes a location key for the same birth, with the successor of the stamp of the delete.

**Test.** `write_back_duplicates_moved_task`, `write_back_revives_deleted_task`, and `write_back_applies_on_0_4` for a supply and for peers of 0.4.0.

**Cost.** Not measured.

## write-back-is-never-corrected

**A late concurrent edit kept an archive from correcting its write-back.**

**Found by** an independent model tester of the fixes of retries.

**How it showed.** The archive wrote back a mate's `started`, and then received an edit that was concurrent with the first commit. The mate's later `done` never won. 0.4.0 loses that edit too, unless it follows the retry in the same second: that form is a regression.

**Cause.** [The rule for a copy behind a stamp](retries.md#fast-peer-keeps-retry) can turn false as entries arrive, and corrections depend on it too.

**Fix.** That rule no longer applies to a retry that has a write-back. A write that has beaten every retry is also restored over a write-back if the retries stay for any other reason.

**Test.** `write_back_stays_over_later_edit`, and `a_write_back_is_corrected_although_a_later_retry_on_its_item_stays` for an edit in the second of the retry.

**Cost.** Not measured.

## write-back-loses-edits

**A write-back undid a request, or beat a later edit.**

- **Found by** an independent model tester of the [write-back](retries.md#retry-after-trimmed-return-reverts-edit), before any release had it.
- **Symptom.** After a restore and a retry, a field returned to its value from before the request, or lost an edit from after the retry.
- **Cause.** The first version took the latest other value from the log. That missed the boards that the tablet had left, and took a retry with a lower stamp for the first commit.
  A write-back that moved a task also got the time of its latest field.
- **Fix.** The search of the log is removed. A device writes back only what it showed when the retry overwrote it, only if that is later than the first commit, and directly after the retry's stamp.
- **Test.** The regression cases `write_back_after_leave_reverts_request`, `write_back_reverts_first_commit` and `write_back_beats_later_edit`.
- **Cost.** A retry beats the edits that its device has not shown, as in 0.4.0.

## write-back-ties-with-later-edit

**A write-back tied with the edit that followed its retry.**

**Found by** an independent model tester of retries, before any release had it.

**How it showed.** A crew mate edited a field in the second of a retry, or after a write from a fast clock. The value that the retry had overwritten returned on every device.

**Cause.** The [write-back](retries.md#retry-after-trimmed-return-reverts-edit) has the successor of the retry's stamp. So had that edit, and the greater value won.

**Fix.** A request that may be a retry takes two stamps: its operations write the first, and its entry has the second. Every later entry is then above the write-back, also on 0.4.0. An operation with a stamp of its own skips the successor of what it overwrites. A device of 0.4.0 does not, so its edit can still tie after a write from a fast clock. An [archive corrects that](retries.md#retry-beats-unseen-edits).

**Test.** `write_back_ties_with_later_edit`, and `an_edit_that_directly_follows_a_retry_beats_its_write_back`. `request_after_trimmed_return_is_in_history` checks that history lists such a request. `write_back_ties_with_edit_on_0_4` covers 0.4.0.

**Cost.** The operations of such a request carry their time. Not measured.

## write-back-undoes-half-of-retry

**A write-back undid the fields of a retry and kept its move.**

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** After an edit of an unrelated field, a task had the board of one transaction and the status of another.

**Cause.** An ordinary move follows the stamps of all fields, so the [write-back](retries.md#retry-after-trimmed-return-reverts-edit) left it out after any later edit. It also dropped other values one by one.

**Fix.** It writes a location key, which restamps no field. A retry is undone whole or not at all, together with the other retries on its items.

**Test.** `write_back_undoes_half_of_retry`, `retried_move_of_edited_task_stays`, and 300 random histories in `tests/meetings/repeated_requests.rs`.

**Cost.** Not measured.

## counter-marker-hides-retry

**A repeated addition that had begun its counter counted twice.**

**Found by** `random_histories`, in 5 of 1,500 seeds with wrong clocks, before any release had it.

**How it showed.** The tablet had the first commit from a snapshot when it repeated the request. No device excluded the retry.

**Cause.** An `add` writes a marker field if the counter does not exist. Only the first copy had it, so the copies looked like two requests.

**Fix.** The comparison ignores that marker.

**Test.** `a_retried_addition_that_began_its_counter_counts_once`.

**Cost.** None.

## moved-task-of-retried-replacement-is-doubled

**A task that a retry has created stays beside that of the first commit once it is moved.**

**Found by** the review of void copies. In this history 0.5.0 kept the whole retry, and showed one task.

**How it showed.** A restored tablet repeated a request that deletes a task and creates it again, and then moved the task. Both boards showed one.

**Cause.** Each copy creates another item. The move counts, and names the item of the void copy.

**Fix.** None, and no code was tried. Operations could be redirected to the item of the first commit. But another create can have the birth of the void one, and a trimmed entry does not say which its author saw.

**Test.** `moved_task_of_retried_replacement_is_doubled`, an expected failure.

**Cost.** None.
