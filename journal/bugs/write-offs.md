# Write-offs

Later entries and repairs referred to values of an entry that had been declared empty.

## heads-before-write-off-skip-edit

**A crew mate that had not heard of a write-off sent half of a transaction.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** A tablet showed a transaction on one of its two boards, also after three meetings with an archive.

**Cause.** [A fix](sessions.md#crew-mate-lacks-unchanged-board) took a board for unchanged if the requester's cut had its heads. A written-off head is in a cut without its causal past, and the mate checked only its own write-offs.

**Fix.** That fix is undone. `ForeignWrites` states which boards given entries touch, and infers nothing from the requester's cut.

**Test.** `heads_before_write_off_skip_edit`.

**Cost.** The stall is open again.

## join-after-write-off

**K20: A join after a write-off showed half a transaction.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tablet that still showed a written-off transaction on one board activated another board without it. It also skipped the reissue on the joined board.

**Cause.** `install_snapshots` activated joins while the other boards waited for their rebase, although a snapshot counts written-off entries as empty.

**Fix.** No join is activated while `shows_written_off()`.

**Tests.** `meetings/rebases.rs`, and the cases `join_after_write_off_shows_half` and `reissue_skipped_on_joined_board`.

**Cost.** Such a join waits for the snapshots of the tablet's other boards.

## large-reissue-blocks-joins

**A tablet with thousands of reissued transactions served no join.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** After 9,000 transactions of one tablet were written off and reissued, a join of its 400 boards timed out after 100 s of silence. 0.4.0 fails too.

**Cause.** Each reissue has a writer of its own, and becomes a head of every active board. `encode_heads` and `decode_heads` walked the device's writers for each head.

**Fix.** Both read a device's writers once for each board. That join took 1.6 s on a loaded machine. The encoding is unchanged.

**Left.** The heads remain: the join takes 11 MB, and the author's data directory 100 MB. No code was tried. A reissue follows only the placeholder of its predecessor, so none stands in for another.
A board's heads can also follow its earlier entries through a written-off one on any other board.

**Test.** `large_reissue_blocks_joins`. `large_reissue_inflates_snapshots` is an expected failure.

**Cost.** None.

## move-revives-substitute

**A move brought back the substitutes for reissued values.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** After a write-off and its reissue, a tablet that still showed the substitutes moved the task, and the reissued values were gone everywhere.

**Cause.** A substitute has the stamp of the lost value, and of equal stamps the one that moved last wins. The archive compared them only when the reissue arrived.

**Fix.** A task with a substitute gets a tombstone with a reserved name, which travels with it. An archive compares each change of such a task with its log.

**Test.** `move_revives_substitute_after_reissue`.

**Cost.** The archive reads its log, in bounded steps, after each start and each change of such a task. Not measured.

## rebuild-forgets-write-offs

**K21: a rebuild forgot write-offs.**

- **Found by** an independent model tester of storage.
- **Symptom.** Devices differed for good, or a reissued draw counted twice.
- **Cause.** The rebuild salvaged placeholders and reissues, but not the notice that gives them their meaning.
- **Fix.** Notices are mirrored, and restored before any entry. `recover_entries` skips placeholders and reissues whose write-off it
  lacks, as a meeting does.
- **Test.** `a_recovery_keeps_revocations_and_counts_a_reissue_once`, `a_reissue_without_its_write_off_is_not_recovered`, and the
  regression cases `write_off_after_rebuild` and `reissue_doubled_after_rebuild`.
- **Cost.** Not measured.

## reissue-misdirects-edits-of-twins

**Open: a write-off and its reissue lose or misdirect an edit of a twin of 0.3.0.**

**Found by** an independent tester of the fixes of items.

**How it showed.** A reissued edit left its field removed. In another history a reissued move was undone, and the next edit showed on the twin. 0.4.0 fails both too.

**Cause.** Not established.

**Left.** The fixes of [unknown pasts](items.md#unknown-past-redirects-operations) and of [twins' values](write-offs.md#write-off-restores-values-of-twin) change neither result. Nothing else has been tried.

**Test.** `reissued_edit_of_twin_is_lost` and `write_off_sends_move_and_edit_to_twin` are expected failures.

**Cost.** None.

## reissue-not-pinned

**The reissue of an archive's own transaction had only one copy.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a second restore, the reissued draw was gone and later edits were held back.

**Cause.** The tablet that had pinned the original evicted the reissue.

**Fix.** It pins the reissue too.

**Test.** `reissue_of_archive_entry_is_not_pinned`.

**Cost.** Not measured.

## reissued-move-deletes-twin

**After a reissued move, a delete destroyed the twin of a task of 0.3.0.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks from one transaction of 0.3.0 moved to one board, and a tablet deleted one. After the write-off and reissue of its move, that task returned and the other was gone. 0.4.0 loses both.

**Cause.** [Attribution by a proven past](items.md#unknown-past-redirects-operations) took the reissued arrival for unseen. That fix introduced this form, and stays: 96 runs of a fuzzer had 13 faulty ids with it, and 40 without.

**Fix.** A delete states how many slices its author's slot had. If its proven past has fewer, the written-off entries in that past count as seen, unless that gives too many. A first version let later entries inherit this past, and lost an edit in one of 24 random runs. With the final one, 44 runs had 4 faulty ids, and 5 before.

**Left.** An edit states no count, so it [can still reach the other task](write-offs.md#reissue-misdirects-edits-of-twins). Nor does a delete of a slot that is due for repair. After several write-offs, the count need not tell which of their entries the author had.

**Test.** `delete_after_reissued_move_removes_twin`.

**Cost.** One more replay of the slot for each delete of such a task, and after a write-off up to one more walk and replay. Not measured.

## reissues-share-one-id

**Two reissued transactions could get one id.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the write-off of 8,000 transactions, one reissue was missing on every device but its author.

**Cause.** A reissue's id is a hash of 32 bits, and the second entry was dropped as a duplicate.

**Fix.** Of the written-off ids with equal hashes, all but the lowest take a second hash. An archive refuses a later write-off of a lower id with the hash of an earlier one, since that would change a reissue's id.

**Left.** That one refused transaction cannot be written off. Writing off a device's transactions in ascending order avoids it.

**Test.** `reissues_share_one_id`, and a unit test in `state/write_offs.rs`.

**Cost.** Deriving an id hashes all written-off ids. Not measured.

## second-write-off-doubles-draw

**The reissue of a reissue counted twice.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tablet that still showed a written-off draw got its second reissue from a crew mate, and showed 20 instead of 30.

**Cause.** It skipped only the first reissue of what it showed.

**Fix.** It skips the whole chain.

**Test.** `second_write_off_doubles_draw`, and `a_tablet_that_waits_for_snapshots_does_not_count_the_reissue_of_a_reissue`.

**Cost.** Not measured.

## substitute-beats-late-edit

**The substitute for a written-off value beat an edit that arrived later.**

**Found by** an independent model tester of write-offs.

**How it showed.** A written-off transaction had set a field, and the archive put the value of the create in its place. An offline tablet's edit of that value then never showed.

**Cause.** The substitute has the written-off stamp, so it counted as the latest version in the log. The [earlier fix](write-offs.md#substitute-outlasts-original) covered only tombstones, and originals of the same second.

**Fix.** The search of the log omits each version that a repair has written with the substitute's mark, that no client has written, and that has never travelled without the mark.

**Test.** `substitute_beats_late_edit`, and `an_edit_that_arrives_after_a_write_off_replaces_the_substitute_of_a_later_value`.

**Cost.** Not measured.

## substitute-of-0-4-beats-late-edit

**The tombstone that 0.4.0 writes for a written-off value beat an edit that arrived later.**

**Found by** an independent model tester of mixed fleets. 0.4.0 has it too.

**How it showed.** An archive of 0.4.0 wrote off a transaction that had set a field. All devices were upgraded, and then an offline tablet's earlier edit of that field arrived. No device showed it.

**Cause.** 0.4.0 replaces the value by an ordinary update that removes the field, with the successor of the written-off stamp and without the [mark of a substitute](write-offs.md#substitute-beats-late-edit). So the archive does not compare the slot with its log, and that update would count as a client's there.

**Fix.** The archive recognizes that update in its log: it removes one field, has a time without a request or a stamp that is ahead, and its stamp directly follows one that the log lists as absent. It then writes the earlier value and the mark.
After a write-off, it searches the log once for each new tombstone whose stamp is not the first of its second.

An earlier attempt compared only times, and failed if the write-off came in the second of the lost transaction.

**Test.** `substitute_of_0_4_beats_late_edit`.

**Cost.** Not measured.

## substitute-outlasts-original

**After several write-offs, an earlier value stayed although the later one had returned.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** 2 random histories with three restores of the archive ended with an overwritten value.

**Cause.** Read from those histories and the code. A substitute that replaces another takes the next stamp, and then counted as the latest version in the log. An original that arrived on a board which the task had left was compared only if it was a reissue with the substitute's stamp.

**Fix.** A version without an original yields to an original of the same second. A change of any slot of the task compares its copy with the log, and each substitute carries the mark.

**Test.** `late_edit_replaces_written_off_value`, for an original on a board that the task has left. The rule for one second and the repeated mark have none: both seeds passed one run each afterwards, but those runs are not deterministic.

**Cost.** Not measured.

## substitute-waits-for-other-write-off

**Open: a task that needs a written-off value is pending while the archive misses any transaction.**

**Found by** the model that fixed the write-offs.

**How it showed.** The task stays pending until every missing transaction has arrived or is written off.

**Cause.** The archive knows only the ids of missing transactions, so it cannot tell which of them has the value.

**Fix.** None. A substitute at once shows an overwritten value if the other transaction has the right one, as in [the bug that this rule fixed](write-offs.md#two-write-offs-erase-fields). The two histories are equal on the archive.

**Test.** `substitute_waits_for_other_write_off`, an expected failure.

**Cost.** None.

## transfer-skips-reissue

**A state transfer across a written-off id made a tablet skip its reissue.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** The tablet showed a note about a draw without the draw, until it had new snapshots.

**Cause.** It marked the id as shown in case the sender had not known of the write-off, although a transfer requires equal write-offs.

**Fix.** Only a converted step of 0.3.0 is marked.

**Test.** `transfer_after_write_off_skips_reissue`.

**Cost.** Not measured.

## two-write-offs-erase-fields

**K17: two write-offs erased the fields of a task that neither touched.**

**Found by** an independent model tester of new simulator seeds.

**How it showed.** The first write-off released a repair while the task's move still waited for the second. The archive took the values for lost.

**Cause.** A placeholder has no dependencies, so the visible entries no longer include their causal past.

**Fix.** After a write-off, an archive writes a substitute only once it shows every entry that is known to be archived. Values that its log has are restored at once.

**Test.** `two_write_offs_erase_unrelated_task`.

**Cost.** Such a task stays pending while any archived transaction is missing.

## upgrade-applies-reissue-twice

**K22: the upgrade of a killed tablet counted a written-off transaction twice.**

- **Found by** an independent model tester of operations.
- **Symptom.** Under 0.3.0 a tablet got a write-off, then snapshots from a second archive that had the transaction, and was killed.
  After the upgrade it applied the reissue on top of the original, and differed for good.
- **Cause.** `convert_state` computed `unverified_write_offs` from the save point's visible cut. The snapshots were only in the journal.
- **Fix.** `finish_conversion` computes it after the last event of the old format.
- **Test.** The regression case `upgrade_applies_reissue_twice`.
- **Cost.** Not measured.

## write-off-deletes-pending-salvage

**A write-off deleted a damaged store with the last copy of the written-off entry.**

- **Found by** an independent model tester of the fixes of storage.
- **Symptom.** The entry was never reissued, although it was intact in `pending-salvage/`.
- **Cause.** Its placeholder made the entry count as stored or archived, so the salvage skipped it.
- **Fix.** A written-off entry is needed as long as its reissue is.
- **Test.** `a_written_off_entry_is_salvaged_until_its_reissue_is_stored`, and the regression case `write_off_deletes_pending_salvage`.
- **Cost.** Not measured.

## write-off-doubles-namesake

**Open: a write-off doubles a task of 0.3.0 on the board of a namesake.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** A move was written off without a reissue, after its task had moved on to the board on which another task with its id was created. It stayed on two boards. 0.4.0 fails the case too.

**Cause.** Not established.

**Fix.** None, and no code was tried.

**Test.** `write_off_doubles_task_on_board_of_namesake`, an expected failure.

**Cost.** None.

## write-off-drops-last-snapshot

**Without an archive, a write-off could drop the last snapshot of a board.**

**Found by** a model reviewer of the design, as a lead.

**How it showed.** The only holder had left a board. After the write-off of an entry in its snapshot, nobody could join the board.

**Cause.** A write-off drops each snapshot that may have the entry's effects.

**Fix.** While no archive is known, the log has the whole history, so the empty board at the empty cut takes the place of such a retained snapshot.

**Test.** `meetings/snapshots.rs`.

**Cost.** Not measured.

## write-off-drops-later-edits

**K19: a write-off dropped edits that followed it.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A supply whose create was written off vanished with its later `set`. An edit after the written-off move of a task of 0.3.0 stayed hidden.

**Cause.** Only edited tasks with a birth, and supplies with an addition, counted as orphans.

**Fix.** Every slot with edits and no location does. Such a supply has no counters until the first `add`. An orphan without a birth is linked to the task with its id if the fleet has only one, and is otherwise created again where it is.

**Left.** If a transaction of 0.3.0 is among those written off, it may be the create of a namesake. Such an orphan is then always created again, which duplicates its task if the lost transaction was a move.

**Test.** `write_off_drops_later_edits`, `written_off_create_misdirects_edit` and `write_off_strands_edit_of_upgraded_task`.

**Cost.** Not measured.

## write-off-drops-only-snapshot

**A write-off dropped a board's only snapshot.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** Without an archive, a board that its only holder had left could never be joined after a write-off on another board.

**Cause.** A retained snapshot whose cut had the written-off entry was dropped.

**Fix.** If the device reissues the entry, the snapshot counts it as empty and its reissue as applied, as the active boards do. Without an archive a device holds every visible entry whole, so it always can, unless that copy is damaged.

**Test.** `write_off_drops_only_snapshot`.

**Cost.** Not measured.

## write-off-duplicates-task-with-twin

**Open: a write-off leaves a task of 0.3.0 on two boards if it has a twin.**

**Found by** the model that fixed the write-offs.

**How it showed.** One transaction of 0.3.0 had created an id on two boards. After the write-off of a move that another followed, that task was on its first board and on its last.

**Cause.** The written-off move was the only link between the copies. An archive links them by the stamp of their create, which both tasks share.

**Fix.** If the values of the later move fit only one of the creates, the archive links that task.

**Left.** No fix exists for equal values. Take two histories in which the lost move took the task from the first board, or from the second. The surviving entries are equal, but the copy to remove differs, and a wrong choice destroys a task.

**Test.** `write_off_duplicates_task_with_different_twin`. `write_off_duplicates_task_with_twin` is an expected failure.

**Cost.** None.

## write-off-duplicates-task

**K18: the write-off of a move left its task on two boards.**

**Found by** an independent model tester of new simulator seeds.

**How it showed.** A move from X to Y was written off after the task had gone on to Z. The archive showed it on X and on Z. A later delete likewise left it on X.

**Cause.** No location key led from X to the other slots, and repairs follow only keys.

**Fix.** After a write-off, an archive checks that the keys lead from the board of each task's create to its shown or deleted slot, and otherwise writes that key. The ordinary repair then joins them.

**Test.** `write_off_of_move_duplicates_task`, and `a_move_or_a_delete_that_follows_a_written_off_move_removes_the_task_from_its_first_board`.

**Cost.** Not measured.

## write-off-duplicates-upgraded-task

**The write-off of a move left a task of 0.3.0 on two boards.**

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** As for [a task with a birth](write-offs.md#write-off-duplicates-task). A written-off `set` of such a task also removed the field, although the create had a value.

**Cause.** The archive looked for a slot without a create stamp, which an ordinary repair had filled in.

**Fix.** It looks for more departures than arrivals, and links the slots if its log has one board with that create. If the id has only one create, a substitute is the earlier value, as for other tasks.

**Test.** `write_off_duplicates_upgraded_task`.

**Cost.** Not measured.

## write-off-erases-fields

**K16: the write-off of a move erased the task's other fields.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A repair had listed the fields of a move that was then written off. The archive removed them everywhere, and the reissue did not bring them back.

**Cause.** The archive searched only slots for a missing value, and wrote a tombstone one stamp above it.

**Fix.** It searches its log. For a value that no entry has, it writes a substitute with the same stamp: the value that the lost one overwrote, or a tombstone. When a reissue becomes visible, it replaces the substitutes for its values, also if the task has moved since.

An upgraded archive also replaces [the tombstones of 0.4.0](write-offs.md#substitute-of-0-4-beats-late-edit).

**Test.** `write_off_of_move_erases_fields`, `added_archive_erases_fields_after_write_off`, and `a_written_off_move_takes_only_its_own_values_along_and_its_reissue_brings_them_back`.

**Cost.** Not measured.

## write-off-hides-future-stamp

**An edit lost to a reissued edit that it followed.**

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** A tablet showed part of a transaction from a fast clock, which was written off and reissued. Its own later edit lost.

**Cause.** The [search for future stamps](clocks.md#fast-clock-on-other-item) took the placeholder for an entry without operations.

**Fix.** A placeholder counts as a missing entry, so the write follows every stamp.

**Test.** `write_off_hides_future_stamp`.

**Cost.** Not measured.

## write-off-leaves-no-snapshot-source

**Without an archive, a write-off could leave no source of snapshots.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** The only holder had shown the lost transaction. It waited for snapshots for good, and served none to a newcomer.

**Cause.** Only an archive rebuilt its boards from its log.

**Fix.** A tablet that knows of no archive does so too, once it holds every visible entry.

**Test.** `write_off_leaves_no_snapshot_source`.

**Cost.** Not measured.

## write-off-lists-sequential-moves

**Open: after a write-off, sequential moves of a task are listed as lost.**

**Found by** an independent tester of the operator's tools.

**How it showed.** A task moved three times without concurrency, and the second move was written off. Every device listed the first as `superseded_move`, and after the reissue the second too. The items and the archive's exact history were right. 0.4.0 lists only the first.

**Cause.** By the code, the link to an orphan gives the board of the create the orphan's winning key. The ordinary repair then takes the two parts of one path for concurrent branches, and the reissue arrives below the winner.

**Fix.** None, and no code was tried.

**Test.** `write_off_lists_sequential_move_as_lost`, an expected failure.

**Cost.** None.

## write-off-restores-values-of-twin

**After a write-off, a task of 0.3.0 got the values of its twin.**

**Found by** the random histories of an independent tester of the fixes of items.

**How it showed.** One title was gone, and the other showed twice.

**Cause.** The creates of one transaction have equal stamps, and the restoration of a value took the greater of the two.

**Fix.** Of such values it prefers one from a slot that moves or repairs connect with the task.

**Test.** `write_off_restores_values_of_twin`.

**Cost.** Not measured.

## write-off-stalls-0-4-device

**After two write-offs on an upgraded archive, a device of 0.4.0 repaired without end.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive was restored twice, with a write-off and reissues of one moved task each time. A tablet of 0.4.0 then wrote 8,187 repairs in 10 s, and its meeting did not end. So did an archive of 0.4.0. Upgrading the device ends it.

**Cause.** Read from the code, not traced: the archive restores a value under a location key that is then written off. This release ends such a repair, and 0.4.0 does not.

**Fix.** A restoration carries the location key under which it writes its values, so its reissue brings both.

**Test.** `write_off_stalls_0_4_tablet` and `write_off_stalls_0_4_archive`.

**Cost.** One key in each restoration. Like any repair, a reissued one keeps the task at the destination of a written-off move.

## write-off-starts-endless-repairs

**After a second write-off, an archive repaired one task without end.**

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** Its meetings never ended, also after a restart.

**Cause.** A restored value has the arrival of the winning move. Once that move was written off and the restoration reissued, the value outranked every address to which a repair could send it, so it stayed stranded.

**Fix.** A repair addresses such a value just above its arrival. As a bound for other causes, a slot that stays due although its repair has changed nothing waits 48 hours for the next.

**Test.** `write_off_starts_endless_repairs`.

**Cost.** Not measured.

## write-off-without-archive-hides-edits

**Without an archive, edits that followed a written-off create or move stayed hidden.**

**Found by** a model that checked the release against its manual.

**How it showed.** No device showed those edits, and a task that had moved on showed twice.

**Cause.** Only an archive repaired orphans.

**Fix.** A tablet that knows of no archive repairs an orphan with a birth, if that has only edits or the tablet stores the path of its task. It restores the values that its log has. It writes no substitute, since its log need not be complete.

**Left.** An item of 0.3.0 has no birth, so such edits of it stay hidden.

**Test.** `write_off_without_archive_hides_edits`, and the expected failure `write_off_without_archive_hides_upgraded_edits`.

**Cost.** Not measured.

## written-off-merge-duplicates-task

**The write-off of a move that had merged two tasks of 0.3.0 left the other one doubled.**

**Found by** an independent tester of the fixes of items.

**How it showed.** Its board showed it with and without a suffix.

**Cause.** Without that move the connected operations had one create, so no separation deleted the old key beside the separated birth.

**Fix.** A separated birth also makes the rule apply.

**Test.** `written_off_merge_duplicates_task`.

**Cost.** Not measured.

## written-off-value-without-archive

**Without an archive, a task that needed a written-off value stayed pending.**

**Found by** the fix of [hidden edits](write-offs.md#write-off-without-archive-hides-edits), which left it.

**How it showed.** A transaction set a field and moved the task, a repair named that value, and the transaction was written off. The task was pending until a user set the field.

**Cause.** Only an archive wrote the field's earlier value in place of the lost one.

**Fix.** A tablet that knows of no archive writes that substitute too, if it stores every board that the task has been on. It then compares each change of the task with its log, so a late edit replaces the substitute.

**Left.** The task stays pending if no tablet stores all those boards, since any of them may still have the value, or if it has no birth.

**Test.** `written_off_value_without_archive` and `late_edit_replaces_substitute_of_tablet`. `upgraded_task_waits_for_written_off_value` is an expected failure.

**Cost.** Not measured.
