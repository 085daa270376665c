# Joins and snapshots

Devices kept one snapshot per board and ranked them, whereas a tablet needs a matching set.

## archive-cannot-cancel-join

**An archive could not cancel a mistyped join.**

**Found by** an independent model tester of the clients.

**How it showed.** Its status and every meeting reported an open join for good.

**Cause.** An archive recorded a join of an unknown board, and refused every leave.

**Fix.** It accepts the leave of a board that is still joining.

**Test.** `archive_cannot_cancel_join`.

**Cost.** None.

## blocked-join-fills-small-gateway

**Open: the board of a blocked join fills a small gateway.** The [fallback](0.7/blocked-tablets-wait-without-end.md) of 0.7.0 has made it a delay.

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** With a gateway's budget of 60 kB, a stale crew was not current after 30 round trips, as on 0.4.0.

**Cause.** The gateway has room for one board, and keeps it while a join asks for it. By a trace, the stale boards of the crew then get no room, and the join cannot end before they are current.

**Fix.** None, and no code was tried.

**Test.** `blocked_join_fills_small_gateway`, an expected failure.

## blocked-join-hides-gap-of-rebase

**A blocked join kept a rebase from asking for a board's history.**

**Found by** another model that ran the audit campaign `gateways-archive-loss`.

**How it showed.** A stale tablet with an open join got nothing in eight rounds with a relay that had the history of its two remaining boards.

**Cause.** `request_gaps` asked for the history of boards without a snapshot only if no snapshot was blocked. The join's snapshot was, since it waited for that rebase.

**Fix.** Once a round has asked for the missing snapshots, it asks for the history of those boards in any case.

**Test.** `a_blocked_join_does_not_keep_a_rebase_from_asking_for_the_history_of_a_board`.

**Cost.** One more request in such a round.

## blocked-joins-keep-tablet-stale

**Blocked joins kept a tablet from noticing that it was stale.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** Behind three relays, with meetings cut after 25 kB, a tablet with open joins was still behind after 100 round trips. 0.4.0 passes.

**Cause.** The joins waited for the tablet's own boards, and each meeting replaced their snapshots until it was cut. A tablet checks its lag only when a meeting counts, which needed an end of all urgent responses. So it never asked for its own boards.

**Fix.** For a tablet that lacks archived entries, a meeting with a relay also counts while it only replaces the snapshots of joins.

**Test.** `blocked_joins_keep_tablet_stale`.

**Cost.** None found. Of 160 random scenarios on real nodes, 6 stalled and [one](joins.md#blocked-join-fills-small-gateway) still does. The others differ by up to two round trips, in both directions.

## boardless-tablet-cannot-join

**K57: A tablet that had never shown a board could not join from a holder that was one edit behind.**

**Found by** an independent model tester of replication.

**How it showed.** The board was still joining after 24 complete meetings.

**Cause.** A device without boards takes any archived cut as its visible one. A snapshot then needs the board's history up to that cut, which the holder lacked.

**Fix.** A device that has shown and committed nothing lowers its cut to that of the snapshot (`join_at_lower_cut`). No promise depends on the entries that it gives up, which are all archived.

**Tests.** `meetings/snapshots.rs`, and the case `boardless_tablet_cannot_join`.

**Cost.** Not measured.

## catch-up-revokes-join-release

**A join that a crew mate had served could still wait for a slow catch-up.**

**Found by** a model developer, in one failure of `slow_catch_up_blocks_crew_join` on a loaded machine.

**How it showed.** The join was open after 60 s. The case passed in 24 further runs.

**Cause.** By the code, `JoinServed` released the join only until the catch-up's next delivery, which can precede the activation. That order stalls a unit test. The failed run was not traced.

**Fix.** The release also lasts until `advance` has no more work.

**Test.** `a_served_join_is_activated_although_a_catch_up_delivers_more_first`.

**Cost.** None.

## cut-snapshot-blocks-join-from-log

**A partial snapshot kept a tablet from joining a board from its log.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** There was no archive. A meeting with the only holder was cut within the snapshot, and the holder was destroyed. The join was open after 15 days, although the joiner stored every transaction whole.

**Cause.** The join from the log excluded each board with a staged piece, and nothing dropped that piece. A complete snapshot whose heads were lost with the holder had the same effect.

**Fix.** At the end of a meeting, it excludes only the boards whose snapshot can be shown, is still arriving, or was retained at a leave.

**Test.** `cut_snapshot_blocks_join_from_log`, and `a_partial_snapshot_does_not_prevent_a_join_from_the_log`.

**Cost.** The partial snapshot is discarded, and the rest of the board arrives as transactions.

## edited-large-item-restarts-join

**K48: A join never ended in short windows if its large item was edited between them.**

**Found by** an independent model tester of replication.

**How it showed.** A board of 100 kB was still joining after 30 windows of 60 kB.

**Cause.** A frame resumes by the hash of its bytes, and the frame of a large item had the item's present state.

**Fix.** A sender keeps the large pieces that it has lately begun to send, up to 64 MiB. If the receiver's partial frame is one of them, it sends that piece again at its old cut, and the joiner replays the later slices.
For a peer that announces a partial frame, the sender also writes the piece to its store, so it outlasts a restart. The receiver keeps one partial frame per peer, so the join ends at any sender that it meets again.

**Test.** The cases `join_large_item_never_resumes` and `large_item_restarts_with_sender`, and `an_edited_large_item_arrives_from_two_senders_that_restart_between_windows`.

**Cost.** That memory, for the items that have changed since, and one piece on disk for each peer with a partial frame. Not measured.

## full-neighborhood-refuses-join

**A relay that knew 250,000 boards of other tablets could refuse a join request.**

**Found by** the model that fixed K64, as the rest of that bug.

**How it showed.** Two tablets each requested 250,000 boards through one relay. The second join was open after three round trips.

**Cause.** A neighborhood has at most 750,000 boards, and one addition may take half of the free room. Usual requests therefore still fit.

**Fix.** Of a set that does not fit, a relay takes the boards whose names it has. The rest are ids that no board has, or that the relay has not heard of yet.
A request with the same version and more boards replaces that part. The limit stays, since release 0.4.0 refuses a set above 1,048,576 boards.

**Test.** `full_neighborhood_refuses_join`, and `a_relay_with_a_full_neighborhood_carries_a_request_for_the_boards_that_it_knows`.

**Unnamed boards.** A relay now also takes 1,024 boards whose names it lacks, from the shortest ranges (`full_neighborhood_omits_unnamed_board`). That is a heuristic, and the rest is a stated limit: without
the name, no relay can tell a board from the ids that no board has. Filling all the room would halve it with each such request, and leave none for usual tablets.

## gateway-without-archive-blocks-join

**A gateway that had lost its uplink blocked a new tablet's join.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** The join was open after 20 daily round trips. Release 0.4.0 ends it in the second.

**Cause.** Since such a gateway [keeps its crew's boards](checks.md#simulated-relays-leave-devices-behind), its cut stays behind the holder's. That exposed [an older bug](joins.md#new-tablet-cannot-join-through-lagging-relay).

**Fix.** That of the older bug: the joiner takes the cut from the snapshot.

**Test.** `gateway_without_archive_blocks_join`.

**Cost.** None.

## join-beyond-hop-limit

**A join through more than 16 relays never ended.**

**Found by** a model reviewer of the promises.

**How it showed.** The 17th relay refused the request.

**Cause.** Relays that have dropped a request learn it again from each other, so only the hop limit ended the request of a destroyed device.

**Fix.** While a join's request is less than 14 days old by a relay's clock, its hop count stops at 9. An older one counts hops again, and so still ends. Requests for verified snapshots start at 10, and keep their limit of six relays.
A relay of release 0.4.0, or one whose clock differs from the joiner's by 14 days, counts every hop.

**Test.** `join_beyond_hop_limit`, and `a_join_request_passes_any_number_of_relays_only_while_it_is_recent`.

**Cost.** The request of a destroyed device can circulate for up to 14 days longer. Not measured.

## join-leaves-relay-budget-full

**The entries of a joined board stayed counted as relay data.**

**Found by:** an independent model tester of the core.

**Symptom:** A courier that joined the board whose entries filled its budget carried no further edit in 10 days without an
archive.

**Cause:** The byte counts depend on the replica set, and were counted again only after an eviction.

**Fix:** A join or leave marks them, and the next maintenance or full budget counts them again. So does the first maintenance
after an upgrade.

**Test:** `progress/join_leaves_relay_budget_full`.

**Cost:** One scan of the log and one save point within a minute of a join or leave. Not measured.

## join-loses-dependency

**K3: A join lost a dependency, so an effect showed without its cause and a draw counted twice.**

**Found by** two independent model testers, of replication and of the clients' record.

**How it showed.** Two crew mates waited for the same join, and one caught up at the other. Its next commit did not follow an entry of the joined board. A newcomer that joined from it applied that entry twice.

**Cause.** A sender may answer with its own dependencies as heads. They follow what it shows, but not an entry that is visible only as the head of an open join, or on a former gateway. The receiver counted every delivered entry as preceding those heads.

**Fix.** The receiver counts only entries with a slice on the scope. For receivers of 0.4.0, the sender adds the other delivered entries to its heads. Either change is enough.
A sender whose boards are unverified, or show a written-off entry, does not use its own dependencies.

**Tests.** `meetings/snapshots.rs`; `model/heads.rs`, which checks every summary, every board's and snapshot's heads and the dependencies against the true graph; the cases `join_loses_dependency` and `join_doubles_addition`.

**Cost.** Not measured.

## join-outwaits-stalled-catch-up

**A join waited up to a minute beyond the timeout of a stalled catch-up.**

- **Found by** an independent model tester of the core.
- **Symptom.** The board was still joining after 42 s instead of 30 s.
- **Cause.** Nothing woke the writer thread at that deadline, so the next maintenance ended the wait.
- **Fix.** The writer thread advances again at the earliest deadline of an open response.
- **Test.** The regression case `join_outwaits_stalled_catch_up`.
- **Cost.** Not measured.

## join-overtaken-by-catch-ups

**K58, a limit: a join through a courier never ends while the joiner's own board is always fresher.**

**Found by** an independent model tester of replication.

**How it showed.** Each day a courier left the archive, a transaction then wrote on both the crew's board and the joined one, and the crew's leader downloaded it with `"relay":false`. The joiner met the leader, and then the courier. The join was open after 30 days.

**Cause.** A snapshot needs the joined board's slices up to the visible cut, which was always one transaction beyond the courier's.

**Fix.** None. Whenever the joiner meets the courier, it shows a transaction whose slice on the joined board no device in its reach has. To activate the board then breaks atomicity, and to lower the cut takes back what was shown.
So the join can end only if the joiner withholds the leader's latest transaction, and with it each crew edit that follows. That was built: after relays had closed one gap and left a new one, catch-ups waited for the joined board, for an hour to four days.
It [hid crew edits](joins.md#open-join-hides-crew-edits), which is worse than an open join, and was undone.

No rule avoids both. At its meeting with the leader, the joiner cannot tell the history in which the courier returns from the one in which it does not. The first needs the transaction withheld, and R3 requires it shown.
R14 keeps the leader from downloading the other slice.

The join ends in the first round in which the leader downloads with relay data, or brings no transaction on the joined board that the courier lacks.

**Test.** `overtaken_join_ends_with_current_courier`. This is a [stated limit](../decisions/delivery-limits.md#a-join-that-another-path-overtakes).

## join-prevents-rebase

**K45: A stale tablet with an open join was still stale after a complete meeting with an archive.**

**Found by** an independent model tester of the clients' record.

**How it showed.** The meeting downloaded every snapshot, and the old boards showed nothing new.

**Cause.** The joined board was activated at the old cut, which dropped its snapshot. The rebase then needed that snapshot, and the session had already asked for it.

**Fix.** A stale device keeps the staged snapshot of a board that it joins.

**Tests.** `meetings/rebases.rs`, and the case `join_prevents_catch_up_by_snapshots`.

**Cost.** Not measured.

## join-requests-fill-short-windows

**Open join requests filled every short window between two tablets.**

**Found by** an independent model tester, as a lead.

**How it showed.** With 100 open requests, 20 windows of 2.5 kB brought no entry. The requests of stale tablets name all their boards, and fill longer windows.

**Cause.** Each session sent all open requests ahead of its responses, in the same order.

**Fix.** A device stores for each peer whether the requests took over a quarter of a meeting that was cut. In the next they get 256 B and a quarter of the acknowledged bytes, and continue after the last one sent. The rest follows the peer's `Synced`.

**Test.** `many_join_requests_delay_neither_a_catch_up_nor_each_other_for_good`.

**Cost.** After such a cut meeting, a request can need a further meeting to pass.

## joiner-lowers-cut-at-partly-refilled-archive

**A joiner showed a full board as empty at a partly refilled archive.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** One crew had refilled its board. A tablet that had shown nothing joined that board and another, and showed the second as active and empty, as the archive did.

**Cause.** `join_at_lower_cut`, the fix of K57, lowered the cut to that of the refilling archive. That also made the empty snapshots of all other boards replayable.

**Fix.** The tablet stores the cut that it has given up. A snapshot without entries must reach that cut too, unless it comes from a tablet that shows the board. A refilling archive's snapshot with some entries is still shown: it is consistent, and no device can tell that archive from one that is only behind.

**Test.** `joiner_lowers_cut_at_partly_refilled_archive`, and two tests in `meetings/snapshots.rs`.

**Cost.** One more cut in the state of such a tablet.

## joiner-lowers-cut-to-empty-snapshot

**A rebuilt tablet lowered its cut to a rebuilt archive's empty snapshots, and showed full boards as empty.**

**Found by** the simulator's campaign with relays only, in seed 500089. The fix of K57 caused it, so no release has it.

**How it showed.** Three boards became active without any item, although the tablet's cut had held 459 archived entries.

**Cause.** An archive that had lost its disk learned the boards' names from a gateway, and sent it snapshots at the empty cut. A tablet that had shown nothing got them from the gateway, and `join_at_lower_cut` gave up its whole cut for them.

**Fix.** A device lowers its cut only if that shows a snapshot with at least one entry. Otherwise the boards stay joining until a later snapshot or their history arrives.

**Tests.** `a_joiner_keeps_its_cut_at_the_empty_snapshot_of_a_rebuilt_archive` in `meetings/refills.rs`, and the seed in `simulate/tests.rs`.

**Cost.** If a staler holder's board has no entry yet, a device that has shown nothing waits for a fresher holder, as in 0.4.0. Not measured.

**Unchanged.** A device whose cut is still empty can join at an archive that has not been refilled. As in 0.4.0, it then shows the board as that archive does: empty, which is its state at the empty cut.

## joining-mate-stalls-behind-small-relays

**A stale tablet with an open join stalled behind small relays.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** Two of three relays had budgets of 60 kB, and meetings ended after 22 or 25 kB. The tablet was still stale after 40 round trips. 0.4.0 needs 4, so this is a regression.

**Cause.** The tablet's two boards did not fit in one meeting, so their snapshots had different cuts. The gateway had the history between them. But `request_gaps` asked for it together with that of the joining board,
which the gateway lacked, and a peer sends only what it covers on the whole scope. The tablet then downloaded both boards again, without end.

**Fix.** A round asks for the blocked boards of a rebase and for those of joins separately, and then for both.

**Test.** `joining_mate_stalls_behind_small_relays`.

**Cost.** Up to two more requests in such a round. The case takes 8 round trips.

## later-snapshot-blocks-older-holder

**A later snapshot of one board kept out a relay's complete, older set.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** A stale tablet had a visitor's snapshot of one of its two boards. A holder of both, at an earlier cut, had not reached it through a relay after 30 daily round trips.

**Cause.** Older snapshots displaced newer ones only if they came from an archive or from a device that shows the boards. The relay also carried only the board that the tablet lacked.

**Fix.** A device without news of an archive for four days is *partitioned*. Such a relay also carries the other boards of a request for snapshots, from local links and in spare room.
Such a tablet asks a relay again for the boards that are ahead of its other snapshots, and takes older ones if they complete a set.

With news of an archive nothing changes: later snapshots are then on their way, and a small relay needs its room for them.

**Test.** `later_snapshot_blocks_older_holder`. Of 139 random histories on real nodes, one delivers more and none less.

**Cost.** A partitioned tablet with snapshots of different cuts can download the later ones again in each meeting on a local link. Not measured.

## later-snapshot-in-relay-blocks-holder

**A later snapshot in a relay kept a partitioned tablet stale.** The [fallback](0.7/blocked-tablets-wait-without-end.md) of 0.7.0 has fixed it.

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** The edit had not arrived after 30 round trips. 0.4.0 fails too.

**Cause.** From the code: a relay keeps only the latest snapshot of each carried board.

**Fix.** None, and no code was tried.

**Test.** The expected failure `later_snapshot_in_relay_blocks_holder`.

**Cost.** None.

The commit `dd51d29` causes two siblings, and is kept: of 60 random fleets it improved five, and stalled one. `stale_mate_passes_later_snapshot` passes on 0.4.0.
In `partition_repeats_snapshots`, unusable snapshots were downloaded in every meeting: 1,008 kB per round instead of 243 kB in the worst fleet.
A trace showed that most of those were the very snapshots that the tablet had staged, since its request named only its visible cut. It now names them by a hash of board, cut, write-offs and heads, and that case passes.
A tablet between two peers with different snapshots of one board still takes each in turn. That rotation is also what replaces the snapshot of a lost holder, so it stays.

## left-snapshot-consumed-by-gateway

**K43: leaving the only board and joining another discarded the board's last snapshot.**

**Found by:** an independent model tester of replication.

**Symptom:** A relief tablet could not join a board from its last holders in 20 complete meetings.

**Cause:** Without boards the tablet became a gateway, and activated the board from the snapshot that it had kept. Its next join
dropped the gateway's boards, and kept no snapshot.

**Fix:** A gateway does not cache a board whose snapshot it keeps from leaving it. It serves that snapshot like any relay, until
an archive covers it.

**Test:** `progress/left_snapshot_dropped`, and `tests/meetings/gateway_caches.rs`.

**Cost:** Not measured.

## live-relay-drops-excess-joins

**A relay never learned a join request again that it had had no room for.**

**Found by** an independent model tester of the core.

**How it showed.** 130 tablets in live sessions with a gateway joined a board each during an outage. Two joins stayed open after the other 128 had completed.

**Cause.** A session sends each version of a request once, and a full neighborhood refuses or evicts it silently.

**Fix.** A live session keeps up to 128 open requests of its peer, also forwarded ones. After each change it delivers the nearest missing one again, if there is room.

**Test.** `a_relay_carries_the_requests_of_its_live_peers_once_it_has_room` in `crates/ridgesync-core/tests/meetings/gateways.rs`. The test beside it has forwarded requests.

**Cost.** Up to 128 requests in memory for each live session, and as many look-ups after each change. Not measured.

## live-session-postpones-snapshots

**T1: stale tablets stayed stale in live sessions with a current gateway.**

**Found by:** the project's audit, in `gateways-live` with seed 2701, in about one run of three.

**Symptom:** Under steady writes, tablets were still stale after 150 s beside a gateway that showed all their boards.

**Cause:** A session replaced a blocked snapshot once per interval. Every such request, also for another device, multiplied that
interval by four, up to 300 s, and restarted it. A trace showed one board at the same old cut throughout, after one early request
without effect.
In another trace the gateway itself waited that long, with snapshots that began with a stale tablet's pieces.

**Fix:** A needed board's blocked snapshot is replaced in any round in which the peer shows that board at a later cut. The
gateway's excess over its budget in the first report is probably K42. The failure of `gateways-archive-loss` with the same seed did
not recur, on 0.4.0 either. Its symptom is that of bug-cached-boards-block-uploads.md.

**Test:** `a_live_session_replaces_blocked_snapshots_as_soon_as_the_peer_shows_later_ones`.

**Cost:** Not measured.

## live-tablet-delays-snapshot-request

**A tablet in a chain of live sessions asks for snapshots late.**

**Found by** an independent model tester of replication, in random chains of live sessions.

**How it showed.** A tablet three or more hops from an archive stayed behind for over 200 s while all sessions were open.

**Cause.** A relay on the way has the missing entries below its `relay_floor`, for example after `compact`, so it never downloads them. Only its direct
peers get `Stale`. A tablet further on asks for snapshots after two more meetings with news (`State::update_lag`), and a live session counts a meeting
every 600 s. That makes about 20 minutes.

The states of four of six random histories fit this cause. In a fifth the tablet had snapshots at different cuts, which it also notices only at a meeting.
The sixth is not explained. With wall clocks advanced by a minute each second, all six ended within 350 s. An archive sends news every 159 s.

**Fix.** Live sessions pass the floor on, as its number of entries. A timeout was rejected: it would make a tablet ask for snapshots while a slow uplink still downloads its history.
Snapshots at different cuts are still noticed only at a meeting.

A gateway first passed no floor on, since it keeps its tablets' history. But a full disk drops that, and it does not keep that of a tablet which it never meets. A load run had two tablets that held back 300 entries
for 200 s. I suspected their relay, whose disk had been full too, but of nine chains only one with a full gateway stalled. That chain stalled in 4 of 30 further runs, and in none of 30 with the gateway's floor. The load run itself was not repeated.

**Test.** `live_tablet_delays_snapshot_request`, `full_gateway_stalls_live_chain`, and `meetings/relayed_requests.rs`.

## live-tablet-ignores-carried-snapshot

**A stale tablet ignored the snapshot that its live crew mate had fetched for it.**

**Found by** an independent model tester of the core.

**How it showed.** The tablet was still stale 30 s after the mate had met the archive.

**Cause.** A session replaced a blocked snapshot at once only if the peer showed that board. A carried one waited for an interval that grows to 300 s.

**Fix.** In each round the tablet also asks a relay for those snapshots that add an archived entry to its staged ones, which cannot repeat a download.

**Test.** `live_tablet_ignores_carried_snapshot`.

**Cost.** One more request per round while a snapshot is blocked.

## mixed-snapshot-is-never-replaced

**A relay never replaced a snapshot with pieces from both sides of a gap.**

**Found by** a model developer, with the new random test `meetings/stale_crews.rs`.

**How it showed.** In 5 of 3,000 seeds a stale crew or a joiner behind relays was not served after 60 round trips. Seed 104 was traced.

**Cause.** A tablet completed a relay's partial snapshot at another cut, and nobody had the history between the two. The relay asked for a later snapshot than the union of the pieces' cuts, which no device had.

**Fix.** A partial snapshot for other devices takes no piece that lacks archived entries of the first, unless the log covers them.
The request also named the intersection of the pieces' cuts at first. That stalled one of 101 random scenarios of an independent model tester, and is undone.

**Test.** `stale_crews_become_current_through_short_windows`, and `stale_mate_stalls_behind_small_relay`.

**Cost.** Not measured.

## new-tablet-cannot-join-through-lagging-relay

**A new tablet could not join through a relay that was behind the holder.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** The relay had a board of its own, and lacked one archived transaction that the holder had as state. The joiner downloaded the snapshot in each of ten daily meetings, and never showed it.

**Cause.** The snapshot's heads must become visible, and archived entries do so only by a known cut. Only steps brought those, and the relay's steps ended at its own cut.

**Fix.** If no joining board can be shown, the joiner learns the archived cut of the oldest snapshot that waits for its heads, provided that its active boards are covered up to it.

**Test.** `new_tablet_cannot_join_through_lagging_relay`, and `a_new_tablet_joins_through_a_relay_that_is_behind_the_holder`.

**Cost.** Not measured.

## newer-snapshots-block-crew-mate

**K40: Newer snapshots of some boards made a tablet refuse a crew mate's complete set.**

**Found by** an independent model tester of the clients' record.

**How it showed.** A stale tablet had some snapshots from an archive or a visitor. It got nothing from a crew mate with all its boards, in 16 meetings over 8 days.

**Cause.** The cut of a rebase is the union of the staged cuts, a newer snapshot was never replaced by an older one, and nobody had the history between the two.

**Fix.** If only such snapshots keep the tablet from reaching a peer's cut, and that cut is later than its own, it asks that peer for them and takes them in place of the newer ones (`find_snapshots_ahead`).
An equally stale peer therefore displaces nothing.

**Tests.** `meetings/rebases.rs`, and the cases `cut_snapshots_block_crew_mate` and `fresher_snapshot_blocks_crew_mate`.

**Cost.** The displaced snapshots may have to be downloaded again. Not measured.

## no-coalescing-takes-snapshots-of-mate

**Open: with `--no-coalescing`, a crew mate's snapshots replace transactions whose ids an archive still has.**

**Found by** the model that fixed K92, as the rest of that bug.

**How it showed.** A tablet met a mate without the history twice, and then an archive. Its change stream listed 0 of 10 ids, and `replaced_boards` in their place.

**Cause.** The tablet declines a mate's snapshots [only in their first meeting](sessions.md#no-coalescing-waits-four-days).

**Why it stays.** The mate has no ids, and the tablet cannot know whether an archive comes next. Waiting for one was built first, and hid the crew's edits for four days, which is worse.

No wait avoids it. If no archive ever comes, B2 requires the tablet to show the mate's edits after some meeting. The history in which an archive comes just after that meeting is the same until then.
The event of that step cannot list the ids, since the mate's state is the same whether an overwritten transaction was on this board or on another. A later event cannot either, since it lists only newly visible transactions (A15).

**Test.** `no_coalescing_takes_snapshots_of_mate`.

**In 0.6.0,** a later event [lists the ids](../decisions/recorded-facts.md#the-ids-behind-snapshots).

## open-join-hides-crew-edits

**A join that was overtaken twice hid a crew mate's edits.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** Catch-ups overtook a join twice, and the courier did not return. Five complete meetings with the leader did not show its new task. Release 0.4.0 shows it.

**Cause.** [A fix of K58](joins.md#join-overtaken-by-catch-ups) held the visible cut back for the join, for an hour to four days. That broke R3 and B12.

**Fix.** That fix is undone: catch-ups never wait for a join.

**Test.** `open_join_hides_crew_edits`, and `catch_ups_do_not_wait_for_a_join_that_they_overtake`.

**Cost.** K58 is open again.

## rebase-and-overtaken-join-wait-for-each-other

**A rebase and an overtaken join waited for each other.**

**Found by** the model that fixed K58, by reading that fix before the release.

**How it showed.** It was not seen on real nodes.

**Cause.** With the fix of K58 the rebase waited for the join's snapshot. That snapshot waited for heads that only the rebase could show, and was not replaced because the peer showed them.

**Fix.** The fix of K58 is [undone](joins.md#open-join-hides-crew-edits), so a rebase waits for no join.

**Test.** `a_rebase_does_not_wait_for_an_overtaken_snapshot_whose_heads_only_the_rebase_can_show`.

**Cost.** None.

## rebase-drops-gap-entries

**K52: A stale tablet kept dropping the entries that its snapshots needed.**

**Found by** an independent model tester of replication.

**How it showed.** A catch-up of 350 kB had not ended after 40 short windows and 2.8 MB.

**Cause.** The entries that bring snapshots from different windows to one cut counted as held back, and `limit_backlog` dropped them above 4,500.

**Fix.** A rebase is one step, so its entries are those of a step that is still downloading (`collect_rebase_dots`). They are kept, and count in `partial_step_count`.

**Test.** The case `stale_tablet_drops_gap_entries`.

**Cost.** Their disk space until the rebase ends. Not measured.

## rebase-omits-gap-of-carried-snapshot

**A rebase did not ask for the history after a carried snapshot.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** A stale tablet with `"relay":false` met two holders and a courier with an older snapshot of its third board. It stayed stale until it met the courier again.

**Cause.** [The request for the history of boards without a snapshot](joins.md#blocked-join-hides-gap-of-rebase) displaced that for blocked snapshots for the rest of the round, also for one that had just arrived.

**Fix.** It does so once in a round.

**Test.** `rebase_omits_gap_of_carried_snapshot`.

**Cost.** One more request in such a round.

## rejoin-blocked-by-created-board

**K59: after a rebuild, a board that the tablet had created blocked the join of its crew's board.**

**Found by** an independent model tester of storage.

**How it showed.** The crew's board was still `joining` after eight complete meetings with a holder.

**Cause.** The created board restarts at the empty cut. Once history has expired, only a snapshot of it could take the tablet to the holder's cut, and the holder has none.

**Fix.** A rebuild now [keeps the boards](storage.md#rebuild-discards-intact-boards) from their second copy. If that is lost too, the holder [knows from an archive](sessions.md#new-board-blocks-catch-up) that no other device has written on the created board, and brings it to its own cut without history.
If another device has written on it, the expired history may have a transaction on both boards, so the join waits for an archive or a holder of both. An earlier fix [was undone](joins.md#rejoin-withdraws-unshared-board).

**Test.** `rejoin_blocked_by_created_board`, `rejoin_blocked_by_written_board`, and without the second copy `a_restored_board_stays_active_while_a_join_waits`.

**Cost.** That of those two fixes.

## rejoin-withdraws-unshared-board

**A first fix of joins after a rebuild withdrew a board that the tablet showed.**

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** A rebuilt tablet met a holder of its crew's board. A current board that it had created became `joining` until it met an archive.
- **Cause.** The fix gave up the created boards to raise the visible cut, also above the cut of their only holders.
- **Fix.** That fix is undone, since a rebuilt tablet cannot tell who else has such a board. [Its bug](joins.md#rejoin-blocked-by-created-board)
  has another fix.
- **Test.** `a_restored_board_stays_active_while_a_join_waits`, and the regression case `rejoin_withdraws_unshared_board`.
- **Cost.** None.

## relay-evicts-history-of-carried-snapshots

**A relay evicted the history that its carried snapshots needed.**

**Found by** a model that ran `ridgesync fleet campaign --relays-only` on new seeds.

**How it showed.** With seed 900204, a stale tablet got snapshots of all five boards from a courier, and stayed stale. 24 deliveries were missing at the end.

**Cause.** Four of the snapshots were four entries behind the fifth. The courier was above its budget, and had no cut to evict up to between its floor and its whole history. So it dropped those four entries with the older ones.

**Fix.** The cuts of the oldest and the latest carried snapshot are steps of the eviction, so the history after them goes only if that before them has not made enough room.

**Test.** `relay_evicts_history_of_carried_snapshots`.

**Cost.** Up to two more steps in an eviction. Not measured.

## replacement-cannot-join-without-archive

**Without an archive, a destroyed tablet's replacement could not join its board.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A mate stored all transactions of the board whole, and the replacement downloaded them. Its join never ended.

**Cause.** Only a board's creator joined it from the log. Any other device waited for a snapshot, which no device had.

**Fix.** While no archive is known, the log has every visible entry whole. After a meeting that brings no snapshot, a device therefore joins from the log each board on which it can show an entry, or whose creator is revoked (`join_unserved_boards`).

**Test.** `replacement_cannot_join_without_archive`, and `without_an_archive_a_board_is_joined_from_the_entries_of_a_relay`.

**Cost.** In such a fleet a join through a relay can first show the board as old as that relay's entries. Each meeting with an open join reads the log once. Not measured.

## restored-creator-cannot-rejoin

**Without an archive, a restored tablet could not join a board that it had created after its backup.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A courier returned every entry, but the board stayed `joining` on both devices.

**Cause.** Only a snapshot activates a board, and no device had one.

**Fix.** While no archive is known, the log has every visible entry. The creator of a joining board then shows it from the log, and serves it to others.

**Test.** The case `restored_creator_cannot_rejoin`.

**Cost.** Not measured.

## stale-crew-stalls-in-short-windows

**A stale crew that gave relays its boards stalled in interrupted meetings.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** In two random scenarios with three relays and a crew that kept writing, the crew was still stale after 100 round trips instead of 4.

**Cause.** Each part of commit `2c0807c` was switched off in turn. Both stalls need a [stale holder that serves relays](joins.md#stale-holder-withholds-board-from-relay). One also needs a request that names the
intersection of the cuts of several boards.

**Fix.** Both parts are undone. Of 200 such scenarios on real nodes, [one](joins.md#stale-tablet-stalls-beside-current-mate) is not current after 40 round trips. Before that commit, that one and 8 more were not.

**Test.** `stale_crew_stalls_in_short_windows` and `stale_crew_stalls_behind_small_relays`.

**Cost.** The wait for a stale holder's board is open again.

## stale-gateway-keeps-out-later-snapshots

**The boards of a stale gateway kept later snapshots out for good.**

**Found by** the test `round_trips_alone_deliver_everything_after_random_faults`, with seed 30923.

**How it showed.** Two stale tablets behind three relays were still stale after 200 round trips.

**Cause.** The first relay was a stale gateway with room for one board. Its board was too old for the tablet that asked for it, and counted as awaited, so no other snapshot fitted.
The gateway at the archive was full of another requested board, which could not move on, and so it never fetched the replacement.

**Fix.** Like an outdated snapshot, a stale gateway's board gives way to the requested snapshots of a peer that is not stale. The older of the two is dropped.

**Test.** `the_boards_of_a_stale_gateway_give_way_to_later_snapshots`.

**Cost.** A full, stale gateway can drop a board that a still staler tablet could have used.

## stale-holder-restarts-join

**A stale holder made a join in short windows start again without end.**

**Found by** a model developer, with a random load that an independent model tester of the fixes had written.

**How it showed.** A gateway was still joining a board after 40 short windows with the archive, between which it met tablets that were stale beyond retention.

**Cause.** Such a holder completed the archive's incomplete snapshot with pieces at its own cut. Nobody had the history after those, so the next window replaced the snapshot from its start.

**Fix.** An incomplete snapshot is not continued by a piece that alone would need expired history (`find_uncontinuable_snapshots`).

**Test.** `meetings/snapshots.rs`.

**Cost.** Not measured.

## stale-holder-withholds-board-from-relay

**A stale tablet cannot join an equally stale holder's board through a fresh relay.**

**Found by** an independent model tester, as a lead.

**How it showed.** Both tablets were beyond the relay's retention period. The board was still joining after six round trips.

**Cause.** A stale tablet that has heard of an archive within four days gives relays no snapshots. With its own entries they would count as the latest, and [keep later ones out of a full relay](../decisions/relay-budget.md).

**Two attempts.** Serving them, with snapshots ranked by their archived entries alone, was undone: it [stalled stale crews for good](joins.md#stale-mate-restarts-carried-snapshot), which is worse than this wait of up to four days.
A second attempt, in commit `2c0807c`, also kept relays from [mixing pieces](joins.md#mixed-snapshot-is-never-replaced). It [stalled crews that keep writing](joins.md#stale-crew-stalls-in-short-windows), and is undone too.

**Fix.** Both attempts served every board to every relay, and their stalls needed a small relay, a partial snapshot, or a board that only stale tablets asked for. A request now names the boards that its device joins.
The holder serves only those, and only to a relay that has no piece of them and 16 MiB of room. Any other relay still waits for up to four days.

**Test.** `stale_holder_withholds_board_from_relay`, and `meetings/relayed_requests.rs`. The cases of both attempts pass, and so do 1,500 seeds of `meetings/stale_crews.rs`.

**Cost.** One more set in each join request. A relay can carry an old snapshot that the joiner cannot use, until it meets a later one.

## stale-mate-restarts-carried-snapshot

**A stale crew mate made a relay's snapshot start again in every window.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** Two stale tablets shared a board that took three of their relay's uplink windows. They were still stale after 40 round trips.

**Cause.** While a [stale holder served relays](joins.md#stale-holder-withholds-board-from-relay), each tablet completed the archive's partial snapshot with its old slots. That outdated the whole, so the next window replaced it from the start.

**Fix.** That change is undone. A first correction kept only the holder from continuing a partial snapshot. Another tester then showed that a second relay continues it from its copy, after which the first names the union of the pieces' cuts, and the archive sends nothing.

**Test.** `stale_mate_restarts_carried_snapshot`, `current_mate_restarts_carried_snapshot` and `second_relay_mixes_carried_snapshot`.

**Cost.** None.

## stale-pieces-restart-snapshots

**Stale tablets made a gateway's snapshots start again in every window.**

**Found by:** an independent model tester of the fixes to links.

**Symptom:** With snapshots of 155 kB and windows of 100 kB, two of three tablets were still stale after 30 windows.

**Cause:** Between two windows, a tablet completed the gateway's partial snapshot from its own outdated one. No history could
bring that forward, so the gateway asked the archive for the board from its start.

**Fix:** A partial snapshot within the archives' history takes no piece from before that history.

**Test:** `progress/stale_tablets_restart_gateway_snapshots`.

**Cost:** Not measured.

## stale-relay-withholds-shared-board

**A stale relay served its own outdated copy of a board instead of the later snapshot that it carried.**

**Found by** an independent model tester of the core.

**How it showed.** A relay shared one of a tablet's two boards, and was as far behind. A holder's edit had not arrived after 20 daily round trips.

**Cause.** The relay had the holder's snapshots of both boards, and could not show the shared one without a snapshot of its other board. It served an active board only as shown.

**Fix.** To a peer that has the board, it serves the staged snapshot if the shown board adds nothing, or is behind the snapshots of the peer's other boards. It also does while it shows a written-off entry.
Otherwise it must have snapshots of all the requested boards: a second tester showed that a part [blocks an older set](joins.md#later-snapshot-blocks-older-holder).

**Test.** `stale_relay_withholds_shared_board` and `stale_relay_serves_older_shared_board`. Also `staged_snapshot_blocks_older_holder`.

**Cost.** None.

## stale-tablet-behind-relays

**K33: A stale tablet behind relays stayed stale until a timer ended it.**

**Found by** the release check, in a failed run of the audit's campaign `gateways`.

**How it showed.** The tablet still needed snapshots after 24 complete round trips.

**Cause.** A rebase needed a snapshot of every active board. The relay had later snapshots of some boards, and of the others only the history and snapshots that were older than the tablet's own boards. A sender withholds those.

**Fix.** A board that the log can bring to the cut of the rebase is its own snapshot (`rebase_boards`). If a peer sends no snapshot of a board, the tablet asks it for that history.
Asking for the older snapshots also passes the case, but every equally stale crew mate would then send all its boards.

**Tests.** The case `stale_joining_tablet`, and `meetings/rebases.rs`.

**Cost.** The journal gets a copy of each such board. Not measured.

## stale-tablet-stalls-beside-current-mate

**A stale tablet beside a current crew mate stayed stale in interrupted meetings.**

**Found by** a model developer, with the random scenarios of an independent model tester of the fixes of joins.

**How it showed.** In 1 of 200 scenarios, a tablet behind a gateway and a courier was still stale after 40 round trips. Its meetings were cut after 25 kB, and those on the uplink after 14 kB. Its mate was current on two of its three boards.

**Cause.** The gateway had begun one snapshot from the stale tablet, and finished it from the courier. No device had the history after the first piece.
`find_newer_snapshots` judged that snapshot by its latest piece, and so refused the courier's usable one.

**Fix.** A staged snapshot does not count as newer if it has an older piece that the log cannot bring to the offered cut.

**Test.** `stale_tablet_stalls_beside_current_mate`.

**Cost.** None. All 200 scenarios now end. Of the other 199, two take one more round trip, and one takes two less.
