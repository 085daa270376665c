# Sessions, links and relays

Delivery had many partial paths, and an optimization could cancel or postpone a request.

## archives-complete-without-history

**A complete meeting of two archives left out the listener's archived transactions.**

**Found by** an independent model tester of the core.

**How it showed.** The dialer's upload made the listener write a repair. The response was `"complete":true`, and the dialer lacked the listener's archived transactions until the next meeting.

**Cause.** The requests for archived entries, the neighborhood and some snapshots wait for the open urgent streams. The repair started a second urgent round, for which a meeting does not wait. So the round of relay data had nothing to ask for, and counted as finished.

**Fix.** Until a round has first finished, only the first urgent round postpones its requests.

**Test.** `archives_complete_without_history`.

**Cost.** Such a request can repeat entries of the urgent response beside it. Not measured.

## cached-boards-block-uploads

**A relay's cached boards kept out entries that an archive lacked.**

**Found by:** a model developer, in a random chain of small relays.

**Symptom:** A refill of 15 entries took over 30 round trips. An edit above a quarter of the budget never passed a gateway that
was full of boards.

**Cause:** Such entries lowered the limit of the cached boards and snapshots only once the budget was exceeded, and were not
admitted beyond it.

**Fix:** They are admitted in place of those bytes, and lower the limit at once.

**Test:** `an_edit_above_a_quarter_of_the_budget_passes_a_gateway_that_is_full_of_boards`.

**Cost:** A displaced board is downloaded again. Not measured.

## catch-up-adds-foreign-dependency

**A catch-up made a tablet's next edit wait for a transaction on a board that it never stored.**

**Found by** an independent model tester of the core.

**How it showed.** A crew mate showed all that the author had shown, and still held the edit back. It was one transaction behind on another board.

**Cause.** A sender answered with its own dependencies whenever they were fewer than the exact heads. Those follow all of the sender's boards.

**Fix.** Up to 128 heads are exact, as those of a snapshot already were. Above that the sender's dependencies still stand in, since an edit must not carry a vector. The heads of a transfer that several tablets share follow the boards of all of them.

**Test.** The case `catch_up_adds_foreign_dependency`.

**Cost.** The first edit after a catch-up can have up to 128 dependencies. Not measured.

## catch-ups-exhaust-memory

**K54: an archive held each slow catch-up's whole backlog in memory.**

**Found by:** an independent model tester of stress and limits.

**Symptom:** 40 tablets that lacked the same 100 MB took 4 GB.

**Cause:** Only responses of relay data counted against a limit.

**Fix:** A response on the active boards takes at most half of what the others leave of 512 MiB, and at least 512 KiB. A longer
one ends at an earlier cut, as steps, and the tablet asks for the rest. A gateway or a tablet with trimmed history ends it at a known cut, which it has
at least 16 of, so one response can still hold the history between two of those.

**Test:** `progress/stalled_catch_ups_exhaust_memory`. Release 0.7.0 [reads such a response in batches](0.7/catch-up-reads-whole-backlog.md) instead,
and `meetings/catch_up_memory.rs` has replaced the two tests of the shorter responses.

**Cost:** The archive reads the remaining backlog again for each part. Not measured.

## complete-meeting-leaves-steps-unapplied

**After a complete meeting with the archive, a tablet held back all that it had downloaded.**

**Found by** the audit's `disk-full` campaign in CI, once.

**How it showed.** The tablet's items differed from the archive's after a complete meeting. Its status had 128 held-back transactions, all trimmed and within a known cut, and no open session.

**Cause.** A step that needs a repair waits while any response is open. The end of a response released the steps that were already waiting, but not those that arrived together with it. They waited for another peer's response,
for up to 30 seconds. Such a response could also stay open after its session: a complete meeting did not report its end, although a later round can be under way, and a full disk could drop that report.
The failure's data directories were not kept, and the replays did not repeat it. The cause was read from the status, and the first test below has the same symptom.

**Fix.** Once a response has ended, no step waits until the visible cut has caught up. Every session reports its end, and a roll-back forgets the open responses.

**Test.** `a_complete_meeting_does_not_wait_for_the_download_from_another_peer` and `a_roll_back_ends_the_wait_for_a_download`.

**Cost.** One more request to the writer per meeting, and a tablet with two downloads can write a repair that the other one brings. Not measured.

## crew-mate-lacks-unchanged-board

**Open: a crew mate cannot bring a tablet up to date without carrying its other boards.**

**Found by** the model that fixed K36, as the rest of that bug.

**How it showed.** The mate had the common board only as state. The tablet had a second board, on which nothing had changed. Six complete meetings did not bring the mate's edit.

**Cause.** The tablet shows a cut only if it has every slice of it on all its boards. The mate has never seen the omitted transactions, and knows only [which boards nobody but their creator has written](sessions.md#new-board-blocks-catch-up).

**Attempt.** Commit `471297b` let a relay download the heads of all boards at an archive's cut, and cover each board whose heads the requester shows. That ended the stall in fleets of up to about 150 boards.
It also [showed half of a transaction for good](write-offs.md#heads-before-write-off-skip-edit), and is undone.

**Why it stays.** Take two histories that differ only in whether one omitted transaction also has a slice on the tablet's other board. The tablet must show the mate's edit in one, and must not in the other.
Its own state is the same in both, so the mate's must differ. The mate does not know which board that is, so it needs something of every board of the fleet, which R13 and R14 exclude on an uplink and without relaying.

The wait ends when the mate has carried the other board from an archive, or when the tablet meets an archive or a holder of it.

**Test.** `crew_mate_lacks_unchanged_board`, an expected failure. The argument [does not cover it](../decisions/delivery-limits.md#still-open).

## crew-mate-not-asked-again

**A tablet did not ask a crew mate again after another link had brought the history that the crew mate lacked.**

**Found by:** a simulator campaign, with `ridgesync fleet campaign --first-seed 501696 --seeds 1`.

**Symptom:** a transaction stayed on its author through a meeting of 105 s with a holder of its boards. The author was later destroyed.

**Cause:** the transaction followed an archived entry on a board that the author had since left. With a relay budget of 0 the author had
evicted that entry, so its response was empty. The other tablet, which takes no relay data, got the entry from an archive during the
meeting. But only the peer's news or a change of boards started another round. Usually the new age of the boards makes the peer send such news;
here its clock was ten years slow, and it sent none. The seed passes on 0.4.0, probably because that release did not recount the budget after a leave.

**Fix:** a session remembers the archived entries that the peer shows and that its response did not reach. When any of them becomes visible, it starts another urgent round.

**Test:** `a_crew_mate_is_asked_again_once_an_uplink_has_brought_the_history_that_it_lacks` in `crates/ridgesync-core/tests/meetings/uplinks.rs`.

**Cost:** at most one round with such a peer for each step that shows some of those entries. Not measured. No message changes.

## directory-and-notices-need-one-window

**K50: the directory and the notices each needed one unbroken window.**

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** With 4,000 board names, or 600 revocations and a new one, no short window brought any edit.

**Cause:** Each was sent whole, ahead of all data.

**Fix:** An inventory adds at most 256 ranges of boards to the directory of the baseline, which keeps them. The rest follows once
no entries or snapshots are open. Notices are compared in 64 buckets, and only those that differ are sent. A live session sends
only new notices.

**Test:** `progress/directory_needs_unbroken_window`, `progress/notices_need_unbroken_window`, and
`tests/meetings/short_windows.rs`.

**Cost:** One more round trip for a long directory, and for differing notices if they are more than 16. A tablet of 0.4.0 that is
dialed learns 256 new ranges of names per meeting. A dialer of 0.4.0 gets the whole directory, since an independent model tester
showed that such an archive never got the rest.

## edit-waits-for-unstored-board

**A limit: an edit waits for its unarchived causal past on boards that the tablet does not store.**

**Found by** a model reviewer of the promises.

**How it showed.** A dispatcher wrote 50 kB on one board, and then an order on another. A relay with a budget of 20 kB brought only the order, which a tablet with only that board held back. With the default budget the relay brings both.

**Cause.** A tablet shows an unarchived entry only if it holds that entry's unarchived causal past whole.

**Why it stays.** No change was built. The tablet's next edit follows the order, and so the large entry. If the dispatcher were then destroyed, no device with both boards could show that edit without breaking causal order, so one lost disk would block a saved edit for good. The tablet also cannot tell from the order alone that the missing entry has no slice on its board. The wait ends when it meets any device that shows the order on its boards.

No fix keeps G11. The tablet cannot tell the history in which the dispatcher survives from the one in which it is destroyed with the only copy of the large entry. If it shows the order in the first, it does in the second.
There B6 lets it save an edit, which a device with both boards must show (B2) and must not show (B4).

**Test.** `edit_waits_for_unstored_board`, an expected failure. `edit_arrives_with_unarchived_past` shows [what holds](../decisions/delivery-limits.md#an-unarchived-past-on-another-board).

## expired-history-takes-a-second-round-trip

**T3: seed 502392 ends before a stale tablet's second round trip.**

**Found by:** an independent model tester of simulator seeds, with `ridgesync fleet campaign --relays-only --first-seed 502392 --seeds 1`.

**Symptom:** a tablet holds back four transactions of its crew mate at the end of the scenario.

**Cause:** they follow an entry of the archive. Retention is 6 hours, and both relays that had the entry meet the tablet later than that.
Only then does the tablet learn that it is stale. Its request for snapshots reaches the gateway, which never meets the archive again.
The checker expects delivery after the first round trip, which began while the tablet lacked nothing.

**Evidence:** with one more round trip appended to the scenario, or with the default retention period, nothing is undelivered.

**Not fixed:** the delivery is late, and neither lost nor stalled. To meet the checker's bound, every relay would have to carry
snapshots of all its neighbors' boards unasked, or keep history past the configured retention. The checker is unchanged, so the seed still fails.

**Attempt:** a trace showed that the gateway also dropped its board before the request arrived. It now
[keeps it](checks.md#simulated-relays-leave-devices-behind), but the seed still fails: that is only one of the tablet's two boards, and by then no relay has the archive's entry.

**Seed 1100884** has the same cause. The gateway learns that the entries are archived 65 hours before it meets the courier, and retention is 24 hours. The tablet behind the courier learns that it is stale in its last meeting.
With a retention of 48 hours the seed still fails. With 64 hours, or with one more round trip, nothing is undelivered.

**Seed 1201441** has it too. The tablet meets the gateway once, and only then does its request for snapshots reach a device with an uplink. With a second such meeting, or with the default retention period, nothing is undelivered.

**Second attempt:** a relay fetched, unasked, the snapshots of its direct neighbors' boards whose history it lacks. Seed 1100884 then passed, but 502392 still failed.
The relay cannot know whether a tablet has caught up elsewhere: for one that had, its metered meeting took 153,112 bytes instead of 947. That is undone.

**The present case** was read again, and no code was tried. Its relay has 600 kB of the board's history and no state of it, so it cannot turn what it evicts into the 10 kB snapshot.
It would have to fetch that snapshot unasked, as in the second attempt, or keep history in place of unarchived entries, which may have no other copy. The [fallback](../decisions/fallback.md) starts only after three round trips.

**Test:** `expired_history_needs_second_round_trip`, an expected failure.

## follower-delegates-across-archives

**A follower left its relay data to a mate whose archive was cut off.**

**Found by** an independent model tester of the core.

**How it showed.** Two crew mates had live uplinks to two archives that did not reach each other. A join of a board that only the follower's archive had stayed open.

**Cause.** Any two archives counted as one peer.

**Fix.** An archive that reports missing entries stands only for itself in a leader's claim. A follower of 0.4.0 follows that too; a leader of 0.4.0 does not.

**Open.** The cut-off archive learns what it lacks only from the follower's first meeting, so a single meeting still delegates (`single_meeting_delegates_across_archives`). No code was tried: R21 requires that delegation between current archives.

**Test.** `regressions/progress/follower_delegates_across_archives.py`.

**Cost.** While an archive lacks entries, a crew that dials two archives downloads from both. Not measured.

## follower-delegates-to-unreachable-leader

**A follower left its relay data to a mate that did not relay for it.**

**Found by** an independent model tester of the core.

**How it showed.** With `--no-relay-on-accept` on one crew mate, a join behind another never completed.

**Cause.** A claim described the leader's uplink. Its local session took no join requests.

**Fix.** A follower delegates only over a local session in which both sides relay.

**Test.** `regressions/progress/follower_delegates_to_unreachable_leader.py`.

**Cost.** Both tablets of such a pair download relay data. Not measured.

## follower-never-takes-over

**A follower did not take over the relay data of a leader that had gone.**

**Found by** an independent model tester of the core.

**How it showed.** A tablet joined a board behind a follower with a live uplink, just after the leader froze. The join stayed open in a quiet fleet.

**Cause.** The relay round had ended without a request, and only news or a new demand started another.

**Fix.** The end of the delegation starts a round. A delegating session polls when its leader could count as departed.

**Test.** `regressions/progress/follower_never_takes_over_join.py`.

**Cost.** One round of requests when a leader leaves. Not measured.

## follower-waits-for-silent-uplink

**A follower left its relay data to a served leader whose uplink was silent.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** After a leader's first download, its satellite link went silent. A join behind a follower with a working uplink took 100 s.

**Cause.** Only a leader in its first download withdrew its claim after 15 s of silence.

**Fix.** A leader offers no relay data while any of its requests has been open for 15 s without a byte.

**Test.** `regressions/progress/follower_waits_for_silent_uplink.py`.

**Cost.** Not measured.

## heads-from-0-4-lose-dependency

**An upgraded tablet took over a dependency loss and wrong stamps from a peer of release 0.4.0.**

**Found by** two independent model testers of the fixes.

**How it showed.** A tablet caught up at a tablet of 0.4.0 that had [lost a dependency](joins.md#join-loses-dependency). A newcomer that joined from it counted a draw twice, on a verified board.
After a state transfer from an archive of 0.4.0, a tablet listed an accepted overdraw again.

**Cause.** The receiver trusted the heads of any sender. A transfer of that release also gives each addition the transfer's latest stamp.

**Fix.** The heads in the steps of a tablet or gateway of 0.4.0 are ignored. A transfer has no dots to use instead, so one from any device of 0.4.0 makes its boards [unverified](items.md#upgrade-keeps-damaged-boards), and is not forwarded.

**Tests.** The cases `summary_from_0_4_doubles_verified_draw` and `old_transfer_reopens_accepted_conflict`.

**Cost.** The first edit after such steps has a dependency for each of their writers. The boards of such a transfer are downloaded again as snapshots. Not measured.

## history-above-visible-cut-fills-relay

**K42: archived history above the visible cut was never evicted.**

**Found by:** an independent model tester of replication.

**Symptom:** A relay that was one edit behind on its own board held 5 MB against a budget of 1 MB, and refused a new edit for 10
days.

**Cause:** Eviction reached only the archived part of the visible cut.

**Fix:** If that is not enough, the relay also evicts the archived entries above it that count against the budget, oldest first.
Its own boards keep their coverage.

**Test:** `progress/archived_history_blocks_relay`.

**Cost:** Until it has caught up, the relay can download that history again in a later meeting. Not measured.

## lagging-archive-resets-lost-transfer-count

**A lagging archive made an overtaken state transfer start over in every window.**

**Found by** an independent model tester of the core.

**How it showed.** Seven windows brought 415 kB, and the tablet showed none of a catch-up of 80 kB.

**Cause.** Each meeting with any archive reset the count of lost transfers, after two of which a tablet asks for steps.

**Fix.** Only a meeting after which the tablet shows all archived entries that it knows of resets it.

**Test.** `lagging_archive_resets_lost_transfer_count`.

**Cost.** Not measured.

## large-frame-never-resumes

**K48: a large item or transaction started again in every short window.**

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** A catch-up with one item of 100 kB showed nothing after 40 windows of 60 kB. A transaction of 1 MB never arrived from
two peers in turn.

**Cause:** Chunks resume by the hash of their frame. A state transfer coded a large slot with models that later entries change,
and a large entry was compressed in one part per thread.

**Fix:** an interrupted transfer in which the changes of one item exceed 24 KiB continues in bulk frames, which depend only on their
slots. A frame of one entry is compressed in one part. Chunks have 2 KiB instead of 8, so they pass any window that steps pass.

**Test:** `progress/transfer_large_item_never_resumes`, `progress/transfer_with_large_value_never_ends`,
`progress/large_frame_differs_between_peers`, and `tests/meetings/short_windows.rs`.

**Cost:** The rest of such a transfer compresses less. Not measured.

## large-repair-dropped

**K28: a repair above 8 MiB was dropped.**

**Found by** an independent model tester of limits and load.

**How it showed.** After 12 concurrent edits of 1,000 long field names, a task stayed on two boards.

**Cause.** A repair listed every field name on each of its boards.

**Fix.** Above 256 KiB a repair is sparse: each board gets only the keys and names that change its slot, within budgets that fit an entry. What remains keeps the slot due, and further repairs in the same step carry it. It is divided by fields and not by boards, since each entry must reach every board whose key it settles.

**Test.** `large_repair_is_dropped`. `repair_model.rs` runs every workload with only sparse repairs too.

**Cost.** Not measured.

## last-upload-unconfirmed

**A complete meeting with an archive could end before the upload was confirmed as archived.**

**Found by** the audit, in one of four CI runs (`compaction`, seed 1, from 0.3.0).

**How it showed.** After a complete meeting a tablet had `unarchived_count` 1, `undelivered_count` 3 and `unforwarded_count` 0, although the archive had stored the uploads.

**Cause.** An archive confirmed entries at once only if they arrived with or after the tablet's inventory. If a read ended between the early upload and that inventory, it sent only a `Receipt`. A response with nothing new has no step that would name the archived cut, and the periodic inventory came after the meeting's end. The same happened if another session had brought the entries after the archive's first inventory. The audit's run cannot be replayed, but the first order fits its counts.

**Fix.** The archive remembers which entries the peer's last inventory named as unarchived. Until the meeting is complete, it sends an inventory as soon as any of them is archived, before it continues any response. An archive of 0.4.0 still confirms such an upload in the next meeting.

**Test.** `a_complete_meeting_confirms_the_upload_in_any_chunking` and `a_complete_meeting_confirms_an_entry_that_another_session_has_uploaded`. The audit's campaigns again require `unarchived_count` 0 after each complete meeting; for a while they had an exception for this bug.

**Cost.** One more inventory in such a meeting. Not measured.

## leader-never-subscribes-later-mate

**A leader did not subscribe to the boards of a crew mate that connected after its uplink.**

**Found by** an independent model tester of the core.

**How it showed.** With live sessions throughout, the mate lacked an edit that the archive had had for 40 s. By the code it waited for up to 159 s. 0.4.0 does the same.

**Cause.** A peer pushes only the boards that an urgent request has named. A new mate started no round, and a round asked only for boards that were behind.

**Fix.** A further board in the crew starts a round on each live uplink, and such a round asks for all the crew's boards.

**Test.** `leader_never_subscribes_later_mate`.

**Cost.** A request with an empty response in some rounds of a live leader. Not measured.

## leader-over-quota-keeps-claim

**A leader over its quota kept its crew from downloading relay data.**

**Found by:** an independent model tester of the core.

**Symptom:** A crew mate without a quota carried no edit for a visitor in 12 round trips.

**Cause:** The leader's claim said that it downloads relay data for as long as its session lasted.

**Fix:** The claim follows that setting.

**Test:** `progress/leader_over_quota_blocks_relay_data`.

**Cost:** Not measured.

## live-relay-withholds-refill

**A live relay did not upload an entry that its archive had lost.**

**Found by** an independent model tester of the core.

**How it showed.** A relay in a live session with a restored archive got the lost entry whole, and had not uploaded it after 700 s.

**Cause.** The archive's inventory counts every archived entry as stored, so the entry was neither pushed nor announced.

**Fix.** A new entry that the archive has reported as missing makes an inventory due.

**Test.** `regressions/progress/live_relay_withholds_refill.py`.

**Cost.** At most one inventory in 30 s on an uplink during a refill. Not measured.

## live-session-forgets-neighbors

**In a live session of many days, a relay forgot the boards of its peer's neighbors.**

**Found by** an independent model tester of the core, from the code.

**How it showed.** After eight days of one session with a crew mate, a leader's uplink no longer carried the boards of a tablet that the mate met daily.

**Cause.** A session sent those boards again only if they had changed, and the receiver keeps them for 3 to 6 days.

**Fix.** A session forgets every four hours which boards it has sent. That also renews an archive's additions.

**Test.** `a_live_session_renews_the_boards_of_the_peers_neighbors`.

**Cost.** At most one message in four hours. Not measured.

## live-uplink-ignores-new-demand

**A live uplink did not download what distant tablets had begun to need.**

**Found by** an independent model tester of replication, in random chains of live sessions. The second form was found by reading the code.

**How it showed.** A tablet three or more hops from an archive stayed behind while all sessions were open and idle.

**Cause.** A live session starts a round of relay requests when the peer has news, or when its `Demand` changes. That had only the
boards of tablets one meeting away. It also merged the requests for history and for snapshots, so it stayed equal when a tablet went from the first to the second.

**Fix.** `Demand` has the boards of all three distances, and each kind of request on its own.

**Test.** `live_uplink_ignores_distant_boards` and `live_uplink_ignores_snapshot_request`.

**Cost.** A round for each change of those sets, and two more sets to build and compare in each poll of an idle live session. Not measured.

## live-uplink-ignores-quota

**A live uplink carried relay data without bound after its quota.**

**Found by** an independent model tester of the core.

**How it showed.** A courier with a quota of 50 kB received 600 kB on a live, metered session.

**Cause.** The quota stopped only the device's requests. The peer pushed new entries by the `relay` of its `Hello`.

**Fix.** A device says when it stops or resumes relaying, by a new message that 0.4.0 skips. A peer of 0.4.0 still pushes.

**Test.** `live_uplink_ignores_quota`.

**Cost.** 3 bytes at each change.

## live-uplink-stops-passing-reports

**U1: a gateway that stayed connected stopped passing on reports.**

**Found by:** an independent model tester of the console.

**Symptom:** 8 of 30 tablets were missing from the fleet view, and none was confirmed.

**Cause:** The budget for other devices' reports was per session, and a live one never ends.

**Fix:** The budget grows every 30 s, waiting reports are sent without a further change of the state, and devices that the peer
has not heard of go first.

**Test:** `tests/meetings/reports.rs`.

**Cost:** At most 1 KiB more every 30 s on a gateway's uplink, by construction.

## lost-log-holds-back-later-edits

**A tablet that has lost its log shows a transaction that it cannot pass on.**

**Found by** the fix that [keeps a tablet's boards](storage.md#rebuild-discards-intact-boards) through a rebuild, which left it.

**How it shows.** A tablet has the last copy of a destroyed author's unarchived draw, and loses its database. Its board mirror still shows the draw. Peers hold the tablet's later transactions back until the draw is written off.

**Cause.** The board mirror has the effects of received entries, and the mirror has only the device's own entries.

**Why it stayed in 0.5.0.** Both copies of the entry are destroyed, and the effects on one tablet's boards do not give its other slices, so passing those on would show a part of a transaction.
Mirroring every whole entry was tried, and the case passed. It was undone: the mirror of a relay without boards grew from 11 bytes to 4 MB for 4 MB of relay data. That space is outside the relay budget, and eviction does not free it.
Mirroring only the unarchived entries that the tablet shows was not tried.

**Test.** `lost_log_holds_back_later_edits`, which [entries in the board mirror](../decisions/second-copies.md) have fixed.

## meeting-ends-after-second-request

**A meeting with an archive was complete before the entries of a second request were exchanged.**

**Found by** the audit's campaign `compaction`, in about one of 30 runs on a loaded machine. A review of the code found the second cause.

**How it showed.** After a complete meeting with an idle archive, a tablet had `unarchived_count` 1. The entry was a repair that its download had caused.
The archive's store had it, so only the confirmation was missing.

**Cause.** News or a finished join makes a tablet ask for its boards a second time. The final check (`fetch/final_check.rs`) relied on that response in two wrong ways.

1. An archive holds the response only while its own request for the tablet's entries is open. If the tablet's inventory and request arrived together with the end of any
   upload, the archive's round was not idle, and did not ask twice. The next round began one poll later, after the response. The tablet then sent the entry together with
   `Synced`. The stores of the failed run fit this order; it has no record of its messages.
2. A meeting does not wait for a later round, but that round's response replaced the final check. If it deferred repairs, the tablet sent `Synced` without them.

**Fix.** After a new inventory, an archive asks for the entries that it shows in the current round, up to `MAX_REQUEST_COUNT` times. Only a response that the meeting waits for replaces
the final check.

**Tests.** In `meetings/repairs.rs`, one for each cause: `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` and
`the_repairs_that_a_second_round_defers_arrive_in_the_same_meeting`. Both fail without the fixes.

**Cost.** One more round trip in a meeting in which a later round follows a write or an upload. Not measured.

## meeting-ends-before-repairs

**K34: A complete meeting with an idle archive left 89 of 170 boards different.**

**Found by** the release check.

**How it showed.** After a catch-up with many conflicts, the archive had 126 repair entries that the tablet lacked, and the tablet 18 that the archive lacked.

**Cause.** The archive defers most repairs of a long response, and nothing asked for them. The tablet then repaired the conflicts itself. Entries too many or too large to push were announced 5 s later, when both sides had sent `Synced`.

**Fix.** A response that defers repairs on the requester's boards ends with `has_more`, and the next one has them all. A tablet sends `Synced` after the archive. If it has written or uploaded anything since
its last request on its boards, it first asks again (`fetch/final_check.rs`), up to six times, so that steady commits cannot keep a meeting open.

**Tests.** The case `meeting_ends_before_repairs`; `meetings/scoped.rs`; the audit's case `repairs-in-one-meeting`, and the same rule after each final meeting of a tablet with an archive in its campaigns.
That rule showed that the first fix counted only repairs, and missed the entries that cancel a repeated request. It also found a tablet that stayed stale, probably since its own upload had only then
refilled the archive. So the check asks for snapshots and their gaps again too (`meetings/rebases.rs`).

**Cost.** One round trip for each such request. In the case, the tablet was current after 1.95 MB instead of 1.79 MB; it used to fetch the difference in its next meeting.

## neighborhood-exceeds-decoder-limit

**K64: five of the largest replica sets broke every meeting of a gateway.**

**Found by:** an independent model tester of stress and limits.

**Symptom:** Every peer refused a set of 1,250,000 boards, also after a restart of the gateway.

**Cause:** The neighborhood was an unbounded union, and only the decoder had a limit.

**Fix:** All its sets and requests together have at most 750,000 boards. One addition may take half of the free room, so usual
tablets still fit. A stored neighborhood above the limit is cleared, and learned again.

**Test:** `progress/joined_boards_block_gateway`.

**Cost:** Not measured.

## neighbors-taken-as-known

**After a restart, a tablet did not tell its peers of its neighbors' boards.**

**Found by:** an independent model tester of the core.

**Symptom:** A relay that it met every two hours never carried the board of a tablet two meetings away.

**Cause:** Any meeting since the neighborhood last grew counted as having told the peer, and a restart reset that time.

**Fix:** A tablet stores for each peer a hash of what that has confirmed, and sends the boards again when they differ or after
four hours.

**Test:** `progress/restart_withholds_neighbor_boards`.

**Cost:** Not measured.

## new-board-blocks-catch-up

**K36: A tablet that had created a board got nothing from a fresher crew mate.**

**Found by** two independent model testers, of replication and of the clients' record.

**How it showed.** Nothing arrived on the common board in 24 complete meetings over 12 days.

**Cause.** A peer sends only what it covers on all of the requester's boards, and it had neither history nor a snapshot of the new one.

**Fix.** Another device can write on a new board only after getting its name or a snapshot, or after one of the creator's entries on it. Until then the board is *private*, and every archived entry is covered on it
(`replica/private_boards.rs`). A tablet that a response leaves behind on only some boards asks again for those. In a rebase, a covered board is its own snapshot.

That state cannot outlast a restart, which a tablet cannot tell from the restore of a backup that predates the sharing. So the proof also comes from the other side: an archive records the boards that any device but their creator has written on, and sends
them after each catch-up (`state/foreign_writes.rs`). Tablets pass that on. On any other board, a sender covers all archived entries but the creator's.

A peer must still carry a board that another device has written on, or that an archive had before its upgrade. Above about 1 KiB the set can be left out, as for a tablet of a large fleet that downloads no names.

**Test.** `meetings/rebases.rs`, and the cases `own_board_blocks_catch_up`, `new_board_blocks_crew_mate`, `new_board_blocks_crew_mate_after_restart` and `upgraded_archive_reports_foreign_write`.

**Cost.** Up to two more round trips in such a meeting. One more message after each catch-up, and one more cut and set of boards in the state. Not measured.

## new-board-discards-staged-transfer

**Creating a board discarded a staged state transfer.**

**Found by:** an independent model tester of the core.

**Symptom:** With 250 kB of 300 kB staged, a tablet created a board, and downloaded all of it again.

**Cause:** A transfer was dropped once any active board was outside its scope.

**Fix:** It stays if the log covers its entries on that board, and none has a slice there.

**Test:** `progress/new_board_discards_staged_transfer`, and `a_staged_transfer_outlasts_the_creation_of_a_board`.

**Cost:** Not measured.

## no-coalescing-loses-ids

**K92: `--no-coalescing` lost transaction ids beside a crew mate.**

**Found by** an independent model tester of replication.

**How it showed.** The change stream listed 0 of 4,200 ids.

**Cause.** The crew mate took a state transfer, so it lacked the history and answered `Stale`. The tablet then replaced its boards by that mate's snapshots.

**Fix.** A tablet asks for steps while a local peer with one of its boards refuses transfers. A tablet with `--no-coalescing` that has met an archive in the last four days ignores a crew mate's `Stale` [in their first meeting](sessions.md#no-coalescing-waits-four-days).
The first fix also ignored a gateway's, and an independent model tester of the fixes showed that such a tablet then waited for history that had expired.

**Test.** The cases `no_coalescing_loses_ids` and `no_coalescing_stalls_behind_gateway`.

**Cost.** The crew's uplink carries steps. Not measured.

## no-coalescing-waits-four-days

**With `--no-coalescing`, a tablet took a crew mate's snapshots only after four days.**

**Found by** the model that fixed K92, as a cost of that fix.

**How it showed.** Any number of complete meetings with a mate that had only state brought nothing.

**Cause.** The tablet ignored the mate's `Stale` until four days after its last meeting with an archive, so that it could still list every transaction id.

**Fix.** It ignores `Stale` only in the first meeting with that mate since an archive, for a minute of a live session, and while it is connected to an archive (`session/fetch/history_wait.rs`). No rule keeps both promises in every schedule: the mate has no ids, and the tablet cannot know whether an archive comes next.

**Test.** `a_tablet_without_coalescing_takes_a_mates_snapshots_in_their_second_meeting`.

**Cost.** A tablet that meets such a mate twice before an archive gets `replaced_boards` without the ids, as it did at once in 0.4.0.

## one-pause-makes-an-uplink

**One pause of a neighbor made a local link an uplink.**

**Found by:** an independent model tester of clients.

**Symptom:** After a pause of 8 s, a discovered neighbor that went silent was replaced after 103 s instead of 25 s.

**Cause:** The pause stayed in the measurement until four acknowledgements had arrived, and then decided it.

**Fix:** A measurement leaves out its first wait of a second or more.

**Test:** `progress/paused_neighbor_is_not_replaced`, and
`one_pause_among_prompt_acknowledgements_does_not_make_a_local_link_an_uplink`.

**Cost:** Not measured.

## oversized-entry-blocks-relay

**A transaction above a relay's budget kept out unrelated edits.**

**Found by:** an independent model tester of the core.

**Symptom:** A courier with an empty budget of 500 kB downloaded a transaction of 600 kB and a later small edit in every meeting,
and kept neither.

**Cause:** The first entry that did not fit ended the delivery, and used up the response's byte limit.

**Fix:** An entry above the whole budget is skipped, and not asked for again in that run. The request continues after it.

**Test:** `progress/large_entry_blocks_empty_relay`, and `an_entry_above_the_whole_budget_blocks_no_unrelated_one`.

**Cost:** Not measured.

## overtaken-transfer-restarts-daily

**K51: a state transfer that was overtaken once a day never ended.**

**Found by:** an independent model tester of replication.

**Symptom:** Seven daily windows of 60 kB showed none of a catch-up of 80 kB.

**Cause:** Each retention checkpoint reset the count of lost transfers, so the tablet never asked for steps. A transfer that
another one replaced, as at an archive that lags, was not counted at all.

**Fix:** The count is reset only by a catch-up that ends, and a replaced transfer counts as lost.

**Test:** `progress/overtaken_transfer_restarts_daily`, and `tests/meetings/short_windows.rs`.

**Cost:** Not measured.

## own-entries-never-return-whole

**K23: a tablet that was restored behind a gateway never got its own entries back whole.**

**Found by:** an independent model tester of operations.

**Symptom:** Weeks later the archive lost its disk, and no whole copy of a draw was left.

**Cause:** A tablet asked only its direct peers for those entries, and relays have archived entries trimmed or not at all.

**Fix:** It publishes a refill request for the archived entries that it must keep and lacks, and relays carry that like an
archive's. An independent model tester showed that such requests used up the 16 slots of a relay of 0.4.0
(`progress/tablet_requests_block_0_4_refill`), so they have a message of their own, which that release skips.

**Test:** `safety/restored_tablet_never_regains_own_entries`, and `tests/meetings/refills.rs`.

**Cost:** Each relay that hears the request downloads those entries once. Not measured.

## own-writes-reset-lag

**A tablet that kept writing never noticed that it stayed behind.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** Behind two relays that lacked an edit's history, a tablet that committed once per round trip had not asked for snapshots after 30.

**Cause.** A lag counted as closed once the tablet showed as many archived entries as were known at its start. Its own later entries made up that number.

**Fix.** The lag stays open until the tablet shows the archived cut of its start.

**Test.** `own_writes_reset_lag`.

**Cost.** One more cut in the state.

## partial-frames-displace-each-other

**K49: two peers' partial frames displaced each other.**

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** Two tablets that each uploaded 250 kB to a gateway in alternating windows never finished.

**Cause:** A device other than an archive stored one partial frame for all peers.

**Fix:** It stores one for each peer, and also the latest from any peer, and names both at the start of a session. A part is
stored again after a more urgent frame has passed.

**Test:** `progress/two_large_frames_displace_each_other`, `progress/gateway_keeps_one_partial_upload`.

**Cost:** A tablet writes a partial frame twice. Not measured.

## peered-archives-never-refill

**K37: two peered archives never refilled through relays.**

**Found by:** independent model testers of replication and of operations.

**Symptom:** After the loss of a disk whose entries the other archive lacked too, both archives held back every later edit of the
author.

**Cause:** An archive with a session to another archive asked relays for nothing. In a live session, a request that changed within
a minute was also not sent until the next change of the state, and a relay did not ask its other peers for a new request's
entries.

**Fix:** An archive asks for all that it lacks and no connected archive shows, and repeats that every minute. A changed request
starts a round of relay data in each live session. The first version also asked for what the other archive had, and an independent
model tester showed that a new archive then filled every uplink (`progress/second_archive_fills_uplinks`).

**Test:** `progress/paired_archives_never_refill`, `progress/two_archives_never_refill_through_relays`, and
`tests/meetings/refills.rs`.

**Cost:** Not measured.

## refill-request-outlives-archive

**K41: a withdrawn archive's refill request filled couriers for good.**

**Found by:** an independent model tester of operations.

**Symptom:** A courier's budget stayed full of old entries for a revoked archive, and no new edit passed in 31 days.

**Cause:** Only the archive could close its request, and the entries carried for it were never evicted.

**Fix:** Entries that no archive has displace the latest of those at once, down to half of the budget. A relay replaces a request by a later empty one when
its archive is revoked, or after 14 days without a renewal. A request with the same entries counts as a renewal once a day. Closed
requests no longer use up the 16 slots.

**Test:** `progress/refill_request_outlives_archive`, and `tests/meetings/refills.rs`.

**Cost:** Displaced entries are downloaded again. Not measured.

## refill-wastes-every-second-trip

**Every second round trip of a small courier brought a refilling archive nothing.**

**Found by** an independent model tester of the core.

**How it showed.** The lost entries exceeded the courier's budget. After each round trip `missing_count` was 350, 251, 251, 152, 152 and 53. 0.4.0 does the same.

**Cause.** The courier left with the request from before its upload, and kept the delivered entries for that.

**Fix.** Until a meeting is complete, a refilling archive sends its request again whenever that session has brought entries.

**Test.** `refill_wastes_every_second_trip`.

**Cost.** One more request for each batch of such entries, coded against the last. Not measured.

## relay-data-left-to-finished-leader

**A tablet left its relay data to a crew mate whose meeting had ended.**

**Found by** the CI, in which `live_tablet_ignores_carried_snapshot` failed once on a loaded machine.

**How it showed.** A complete meeting with an archive brought no relay data, so a stale crew mate got no snapshot. With the nodes paused at random, about half of the runs that reached that meeting failed.

**Cause.** The claim of a finished uplink session stays for 60 s, and still said that its device downloads the relay data. A tablet that dialed within that time asked for none,
although the earlier download lacked what had been uploaded or requested since. The case met this only if load had slowed a handshake on loopback, so that the link counted as an uplink.

**Fix.** A finished claim offers no relay data. A single meeting still leaves it to a leader whose session overlapped its own.

The case's own set-up depended on that handshake too: an archive names its expired history only on a local link, and without that the tablet did not find itself stale. The mate now compacts, which gives it the same floor on any link.

**Test.** `a_tablet_does_not_leave_relay_data_to_a_crew_mate_whose_meeting_has_ended`.

**Cost.** Such a tablet makes its own requests for relay data. Not measured.

## relay-withholds-repaired-cut

**After a catch-up through a relay, a fast clock still misordered the edits of a moved task.**

**Found by** an independent model tester of the fixes of joins and clocks, before they were released.

**How it showed.** As in [K32](clocks.md#fast-clock-on-other-item), but the trimmed entry came through a tablet that only relays the board. A lead below 5 minutes had the same effect.

**Cause.** A device sent the archive's cut only while its own clock had observed a stamp over 5 minutes ahead. A clock does not observe relayed entries.

**Fix.** Any lead counts, and a tablet also sends a stored cut that is new to the peer.

**Test.** `relay_withholds_repaired_cut`.

**Cost.** One more cut in those responses, and in each join from a tablet that has ever stored one. Not measured.

## repairs-wait-for-lost-share

**Open: after an archive's loss, a share of its repairs stays held back until a write-off.**

**Found by** the audit, whose case `repair-share-lost-with-archive` checks that no user's transaction is blocked.

**How it shows.** One share is in flight when the archive loses its disk, and the next has reached another tablet. The refilled archive lists the first as missing, and holds the second back. It repairs the conflicts again, so every board is right.

**Cause.** Shares are consecutive entries of one writer, and are [handed out in parallel](../decisions/repair-custody.md).

**Why it stays.** No code was tried. The archive cannot write the gap off by itself: it does not know that those entries are repairs, or that no absent tablet has them. Handing out one share at a time would end it,
but every catch-up would then carry all unarchived repairs whole, which the shares were made to prevent.

**Test.** `repairs_wait_for_lost_share`, an expected failure.

## repeated-upload-fills-windows

**K35: an upload that the archive could not use filled every short window.**

**Found by:** an independent model tester of replication.

**Symptom:** After two cut downloads, none of a tablet's 350 edits reached the archive in 15 windows of 30 kB. A replaced archive
likewise never refilled.

**Cause:** The whole upload went ahead of the inventory in every session. The archive discarded it with a base whose baseline two
lost `Baseline` messages had displaced, or stored it already.

**Fix:** A stored flag marks an upload until a catch-up from an archive ends. While it is set, at most 2 KiB go ahead, and the
archive asks for the rest. The flag survives a restart. A listener also keeps the baseline that the dialer has proposed, and a
dialer forgets a rejected one.

**Test:** `progress/rejected_base_blocks_upload`, `progress/repeated_upload_blocks_refill`, and `tests/meetings/short_windows.rs`.

**Cost:** One more flush in a meeting with an upload, and one more round trip for a long upload after a cut meeting. Not measured.

## replica-set-change-drops-gateway-boards

**Any change of the replica set dropped the boards of a gateway.**

**Found by** an independent model tester, as a lead.

**How it showed.** After a request without joins, the gateway could serve no join until it met an archive.

**Cause.** `change_replica_set` ended the role also if the device got no board of its own.

**Fix.** On a gateway, a request without joins changes nothing.

**Test.** `a_gateway_keeps_its_boards_when_its_replica_set_stays_empty`.

**Cost.** None.

## restored-tablet-behind-0-4-gateway

**A restored tablet did not regain its own entries through a gateway of 0.4.0.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** The tablet synced only through that gateway. When the archive then lost its disk, an archived transaction had no copy left.

**Cause.** 0.4.0 skips the message `TabletRefillRequest`. It carries an ordinary `RefillRequest`, but keeps those of 16 devices for good and then refuses an archive's.

**Fix.** A peer of 0.4.0 gets the requests of all tablets as one `RefillRequest`, under the largest device id, so they take one of its slots. A device merges the open requests that it knows into the peer's version, and removes the entries that it has regained. Any relaying device of 0.5.0 closes a version that is 14 days old. A tablet with `"relay":false` is not sent the peer's version, so it replaces it; the other tablets add theirs again at their next meeting.

**Test.** `tablet_requests_block_0_4_refill` checks that an archive's request still finds a slot.

**Cost.** Not measured.

## resumed-transfer-needs-long-window

**A resumed state transfer made no progress in short windows.**

**Found by** an independent model tester of the fixes.

**How it showed.** A cut transfer with a later item of over 24 KiB was incomplete after 80 windows of 10 kB.

**Cause.** [An earlier fix](sessions.md#large-frame-never-resumes) sends the rest of such a transfer in bulk frames of 16 KiB. Only frames that compressed to over 12 KiB were split into chunks, so the others needed one unbroken window.

**Fix.** Each of these frames is split if it exceeds one chunk of 2 KiB.

**Test.** The case `resumed_transfer_needs_long_window`.

**Cost.** A chunk header for each 2 KiB of these frames. Not measured.

## resumed-transfer-stalls-in-5-kb-windows

**A resumed transfer with a large item needed windows of 6 kB.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** 700 windows of 5 kB did not complete it. 0.4.0 completes it at that size if the item compresses well.

**Cause.** Two chunks of 2 KiB shared a TLS record, which never arrived whole after the handshake.

**Fix.** In each session the chunks of a frame double from 512 B to 2 KiB, and on an uplink each has its own record. That holds for all chunked frames, so also for large entries and snapshots.

**Test.** `resumed_transfer_stalls_in_5_kb_windows`.

**Cost.** On an uplink, one more record header of 22 B per 4 KiB of chunks.

## session-limit-exceeded

**Parallel handshakes exceeded the session limit.**

**Found by:** the project's own audit.

**Symptom:** A node had 4,104 sessions against a limit of 4,096.

**Cause:** The count was compared only before the handshake.

**Fix:** It is compared again after the handshake, under a lock that is held until the session counts.

**Test:** `progress/session_limit_with_parallel_handshakes`.

**Cost:** Not measured.

## silent-first-address

**K56: a peer's second address was never tried if the first was silent.**

**Found by:** an independent model tester of field use.

**Symptom:** A host name with a broken IPv6 route and a working IPv4 address was never reached.

**Cause:** One timeout covered all addresses, which were tried in sequence.

**Fix:** The next address is dialed after 3 s without an authenticated connection, while the earlier attempts stay open.

**Test:** `progress/peer_name_with_silent_address`, and `a_silent_address_does_not_prevent_the_next`.

**Cost:** Not measured.

## slow-catch-up-hides-crew-edits

**K61: One conflict in a slow catch-up hid a crew mate's live edits.**

**Found by** an independent model tester of stress.

**How it showed.** A pushed edit on another board was stored, but not shown during a download of five minutes.

**Cause.** After a step that needs a repair, the whole visible cut waits for the end of a response, which may hold that repair. A push ends no response.

**Fix.** A new entry on an active board that arrives outside such a response also ends the wait.
An independent model tester of the clients' record then showed that a larger edit and a join still waited: a response that arrived in one read was never reported as ended. Now each is.

**Tests.** The cases `slow_catch_up_hides_crew_edits`, `slow_catch_up_hides_large_crew_edit` and `slow_catch_up_blocks_crew_join`.

**Cost.** The tablet then writes the repairs that the rest of the download would have brought. Not measured.

## small-leader-blocks-relay-data

**A leader with a small relay budget kept its crew mates from relaying.**

**Found by** an independent model tester of the core.

**How it showed.** A tablet with `--relay-budget 1MB` had a live uplink. A join of a board of 1 MB through its crew mate, which had the default budget, was open after 20 round trips. 0.4.0 does the same.

**Cause.** The mate left all relay data to a leader with any budget above zero.

**Fix.** A leader claims the crew's relay data only if it has at least the default budget. A leader of 0.4.0 still claims it with any.

**Test.** `small_leader_blocks_relay_data`.

**Cost.** Behind a leader with a smaller budget, each tablet that dials downloads its own relay data. Not measured.

## small-meetings-never-measure-uplink

**Small meetings never measure an undeclared uplink.**

**Found by** an independent model tester of the core.

**How it showed.** On a link of 20 kB/s with under 25 kB of new fleet history in each meeting, a tablet downloaded all of that history: 259 kB in 16 meetings, against about 90 kB that are promised. No data is lost.

**Cause.** A measurement needs 1.5 s of data within one session, and the history is left out only after one.

**Fix.** The samples of consecutive slow sessions add up if each handshake took 500 ms or more, which no disk sync causes. Commit `b117be0` had a limit of 30 ms: it added up the samples of consecutive slow sessions, which passed the test. It [took a slow disk for an uplink](storage.md#slow-disk-makes-link-uplink), and is undone. A shorter measurement would take a busy Wi-Fi peer for an uplink, which then carries less. A slow link with a shorter round trip still needs one meeting with more history, or a declaration.

**Test.** `short_meetings_together_measure_an_undeclared_uplink` in `tests/meetings/uplinks.rs`.

**Cost.** A few bytes of memory for each such peer. A tablet with a slow disk can make a fast link with that round trip an uplink.

## small-relays-delay-delivery

**Behind a relay with room for one board, a delivery could take more than 40 round trips.**

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, on new seeds.

**How it showed.** Of 1,000 seeds from 30000, seeds 30302, 30495 and 30923 left two tablets behind after 40 round trips under steady writes. Each has a chain of three relays, at least one with a budget of 16 kB.
The last was a [stall at a stale gateway](joins.md#stale-gateway-keeps-out-later-snapshots). It and the first now pass.

**Cause.** In seed 30495, a large relay at the archive holds the snapshots and all history after them, so it sees no reason to replace them. The small relay behind it has room for neither that history nor a second board.
The large one replaces the snapshots when they are two retention checkpoints old, after about 35 hours of hourly round trips. The small one then brings one board per round trip.

**Fix.** The small relay's request for a later snapshot tells the large one that its own is of no use. That one then counts all carried snapshots up to that age as *rejected*. It asks for their replacements
after the missing ones, and they give way to those of a later peer. To reject only the requested board still failed the seed once stale holders served relays.

At commit `2c0807c`, the slowest delivery in 200 seeds from 30000 took 12 round trips instead of 38, and the 1,000 seeds passed.

**Test.** `a_large_relay_replaces_the_snapshots_that_a_small_one_rejects` in tests/meetings/random_chains.rs. The same commit ends `compacted_relay_delays_snapshots`, a delay of 33 round trips that an independent model tester of the core found. Its cause was not traced.

**Cost.** Each rejection can repeat the carried snapshots, up to 32 MiB, on an uplink. Not measured.

## stalled-uplink-never-times-out

**K38: a live uplink whose peer stopped reading never timed out.**

**Found by:** an independent model tester of stress and limits.

**Symptom:** A tablet kept a stalled session for good and never dialed again. A stalled leader kept its followers waiting.

**Cause:** The timeout and the leader's claim were checked only in `poll_transmit`, which the node does not call while the output
queue is full.

**Fix:** `Session::check_timeouts` does both, and the node calls it and sleeps until its deadline whenever it cannot poll. A
request that starts late in a silence no longer extends that beyond 250 s.

**Test:** `progress/stalled_upload_never_times_out`, `progress/paused_tablet_keeps_session`,
`progress/stalled_leader_keeps_followers`.

**Cost:** Not measured.

## standby-ignores-silent-archive

**K60: a standby archive did not take over from a silent one for 155 s.**

**Found by:** an independent model tester of stress and limits.

**Symptom:** With its first archive paused, a tablet did not get an edit from its second.

**Cause:** An idle link does not show that it is silent, and the archive on standby announced news only every 159 s.

**Fix:** It announces news on the tablet's boards within 5 s, as on any uplink. The tablet asks only for what it still lacks 4 s later.

**Test:** `progress/standby_ignores_silent_archive`.

**Cost:** At most one inventory and one request every 5 s on the standby link, while the boards change. Not measured.

## tablet-depends-on-lost-relay-data

**A rebuilt tablet depended on a transaction that it had only relayed.**

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** A device without boards relays an unarchived draw, joins another board at a crew mate, and loses its database. Its joins stay open, and the archive holds its commits back, until the draw returns or is written off. Release 0.4.0 passes the case.

**Cause.** The device was a gateway, so the draw stays in its visible cut after the join. `exclude_lost_relay_data` lowered that cut only on a device without active boards, and `publish_lost_entries` made the draw a dependency.

**Fix.** It also lowers the cut beside active boards, if the lower cut has their heads and the pending dependencies. Those follow all that the boards show, so no lost entry is on them. It does not while a board is unverified or shows a written-off entry.

**Open.** If the tablet has also lost an entry that it shows, it cannot tell whether that one follows the draw, and depends on both. Two changes were considered, and no code was tried. Depending only on the entries that are known to be followed makes an operator write off a lost chain in two rounds. Lowering the cut when a gateway joins changes every such join, while sessions run.

**Test.** `tablet_depends_on_lost_relay_data`, and `a_former_gateway_that_loses_its_log_counts_each_addition_once`, which passed 3,000 seeds. `lost_edit_keeps_relay_dependency` failed until 0.6.0.

**Cost.** A tablet's rebuild walks its unarchived entries once. Not measured.

## two-relays-withhold-shared-boards

**Two stale relays each withheld a part of the boards.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** An edit had not arrived after 20 daily round trips, as on 0.4.0.

**Cause.** A relay [serves later snapshots of its own boards](joins.md#stale-relay-withholds-shared-board) only as a complete set.

**Fix.** A relay without news of an archive for four days serves each by itself. An earlier attempt to do so stalled another tablet, which can now [replace that part](joins.md#later-snapshot-blocks-older-holder).

**Test.** `two_relays_withhold_shared_boards` and `staged_snapshot_blocks_older_holder`.

**Cost.** None.

## unshared-board-count

**U6, U7: `unshared_board_count` was wrong in both directions.**

**Found by:** independent model testers of the console and of operations.

**Symptom:** Any meeting set it to 0, also one in which the peer did not learn of the board. An archive counted other devices' new
boards.

**Cause:** Each meeting cleared the set, and each activation of an empty board added to it.

**Fix:** It has only boards that this device created. A board leaves it when a peer lists it in its directory or confirms its
name, or when a meeting with an archive is complete.

**Test:** `answers/unshared_board_counted_as_shared`, and `a_board_is_unshared_until_a_peer_has_its_name`.

**Cost:** Not measured.

## visitor-empties-gateway

**K44: one visitor made a gateway discard all its boards.**

**Found by:** an independent model tester of replication.

**Symptom:** After a meeting with a fresher tablet that had compacted its history, a gateway without an uplink served no join.

**Cause:** A stale gateway left every board before it had a source of new snapshots.

**Fix:** It keeps and serves its boards, and replaces them in one step as a tablet does. Meanwhile it carries later snapshots for
join requests like any relay. It drops all boards only after a write-off, or if a whole catch-up from an archive has left it
stale.

**Test:** `progress/visitor_empties_gateway`, and `tests/meetings/gateway_caches.rs`.

**Cost:** A stale gateway holds old and new copies of its boards, within the same budget. Not measured.
