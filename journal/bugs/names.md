# Board names and closed boards

The directory cached one name without its origin, and leaving a closed board compared two clocks.

## board-names-differ

**K77: devices kept different names of one board.**

**Found by** independent model testers of operations and items.

**How it showed.** A relay kept the loser of two renames in one second. A tablet kept a name whose rename was written off.

**Cause.** A label broke ties by arrival, and a slot by value. A rename overwrote the only copy of the earlier name.

**Fix.** A label breaks ties by value. A device keeps the name that the first rename replaced, and shows it again when the board has no rename.

**Test.** `relay_keeps_losing_board_name`, `written_off_rename_stays`.

**Cost.** One more name for each renamed board.

## downloaded-names-lack-stamps

**A downloaded name lost to an earlier rename.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** A peer's outdated rename made a join by name fail as ambiguous, and a relayed one reverted a name in the board list. A peer that had only downloaded a board's later name did not report it as a namesake.

**Cause.** The response to `Names` had no stamps, so such a name counted as the board's first.

**Fix.** It has the stamps of the renamed boards, which the receiver caches. A name from release 0.4.0 or from a carried snapshot still has none, and a full disk drops the cache.
A second tester showed that such a name still failed a join, so it now yields only to a peer that stores the board. A write-off drops the cache, since the stamp of a written-off rename kept out the valid one.

**Test.** `join_by_name_refused_by_outdated_rename`, `relayed_rename_reverts_later_name` and `join_by_name_misses_unstamped_namesake`. Also `upgraded_tablet_refuses_join_by_name` and `written_off_stamp_blocks_rename`.

**Cost.** A board id and a stamp for each renamed board, on the link and on disk. Not measured.

## gateway-join-leaves-closed-board

**A tablet left a board that it had joined through a gateway after the closing.**

**Found by** an independent model tester of the core.

**How it showed.** With right clocks, a tablet joined a board a day after its closing, from a gateway whose uplink was down. It left the board at its next meeting with an archive.

**Cause.** Any meeting with a gateway [confirmed](names.md#tablet-leaves-reopened-board) that the open copy was no older than the join.

**Fix.** It does so only if the tablet's age is then no older than the join.

**Test.** `gateway_join_leaves_closed_board`.

**Cost.** A tablet with a fast clock can keep a closed board also after a join through a gateway.

## join-before-name-keeps-board-nameless

**A board that was joined before the archive had its name stayed nameless.**

**Found by** an independent model tester of the fixes of joins.

**How it showed.** With `"relay":false` the name was null after four further meetings with the archive and the creator.

**Cause.** Without relaying, only a snapshot brought a name, and the archive had the board's entries first.

**Fix.** Every meeting [asks for the missing names](names.md#join-from-log-loses-board-name) of the active boards.

**Test.** `join_before_name_keeps_board_nameless`.

**Cost.** One request per meeting while such a name is missing.

## join-by-name-check-undoes-join

**The check of a join by name undid correct joins.**

**Found by** an independent model tester of the fixes of items, before the release.

**How it showed.** A tablet downloaded the right board and left it again: with a 502 if the peer had gone out of range, and with "several boards have that name" if the peer knew another board only by its earlier name.

**Cause.** [A fix](names.md#join-by-name-misses-renamed-namesake) compared the peer's names after every join by name on an unmetered link, and any error of that left the added boards.

**Fix.** An open board that arrives under the name needs no comparison. Where one is made although nothing has refuted the name, a failed session leaves the join as it is.

**Test.** `join_by_name_leaves_board_when_peer_departs` and `join_by_name_refused_by_outdated_peer_name`.

**Cost.** None.

## join-by-name-drops-downloaded-board

**A join by name left the board that it had just downloaded.**

**Found by** an independent model tester of the clients.

**How it showed.** The tablet knew an old board under the name. The link ended after the download of the right one, and the tablet left that again, at every attempt.

**Cause.** After the join, the outdated local name made it ask for the peer's names a second time.

**Fix.** A name that the peer's names have resolved is not checked again.

**Test.** `join_by_name_drops_downloaded_board`.

**Cost.** None. The tester also measured what the implied `"names":true` of a join by name costs: with 6,000 unknown boards, 69,804 bytes instead of 804.

## join-by-name-misses-renamed-namesake

**A join by name chose a closed board, although its replacement had taken the name.**

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that does not relay knew "Division A" and "Division A draft". The first was closed, and the second renamed. `sync --join "Division A"` joined only the closed board, and reported success.

**Cause.** A session brings the names of unknown and of joined boards, but no rename of another known board.

**Fix.** If a joined board is closed, further sessions ask for all of the peer's names, and a name that several boards have is refused.

For two open boards, [further sessions after every join](names.md#join-by-name-check-undoes-join) refused correct joins. So the join's own session asks for the peer's renames, with their stamps. Only a rename that is later than
the tablet's own knowledge, and that gives the name to another board, leads to the comparison. Release 0.4.0 has no such request, and is asked for the names of the boards that it stores.

**Test.** `join_by_name_misses_renamed_namesake`, `join_by_name_misses_open_namesake` and `join_by_name_misses_namesake_at_0_4`.

**Cost.** Each join by name downloads the names of all renamed boards, and from 0.4.0 those of all its boards. A comparison takes two more sessions. Not measured.

## join-by-outdated-name

**K76: a sync joined boards by outdated names.**

**Found by** an independent model tester of field use, and its second form by one of the clients.

**How it showed.** A tablet could not join a renamed board by its new name. If another board had taken over the old name, it joined the wrong one.

**Cause.** A device asks only for the names of boards that it does not know.

**Fix.** If a name stays unresolved, or the joined board turns out to have another, a further session asks for the peer's names of the known boards. They decide the join, and are not stored, since they have no stamps. A second tester found that a live sync then kept two sessions; the first now ends.

A third tester's tablet joined a closed board whose name a new one had taken. A join by name now always downloads the names of unknown boards, and resolves again if one of them has the name. That also finds a reused name at a peer that stores neither board.

Last, the tablet knew two boards that had swapped a name, and the peer stored neither. A join by name whose board the peer cannot send now compares the peer's names. Names have no stamps, so either side can have the later ones:
if the two give the name to different boards and no snapshot decides, it matches several, and nothing is joined. The error lists the ids.

**Test.** `join_by_new_name`, `join_by_reused_name`, `join_by_new_name_at_older_peer`, `live_join_opens_two_sessions`. Also `join_by_name_takes_closed_namesake`, `join_by_reused_name_through_relay`, `join_by_swapped_name_through_relay` and `join_by_swapped_name_at_outdated_relay`.

**Cost.** A mistyped name downloads every known name before it is refused. Not measured.

## join-from-log-loses-board-name

**A board that was joined from the log had no name.**

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** With `"relay":false` and no archive, the name was still null after three meetings with the board's creator.

**Cause.** Without relaying, only a snapshot brought a name, and a join from the log takes none.

**Fix.** Every meeting asks for the missing names of the active boards.

**Test.** `join_from_log_loses_board_name`.

**Cost.** One request per meeting while such a name is missing.

## joiner-keeps-written-off-name

**A tablet that first heard of a board after a rename keeps that name after its write-off.**

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive and the tablet showed different names, with equal items.

**Cause.** The directory and snapshots carry the present name, which the receiver takes for the first.

**Fix.** While a tablet replaces its boards after a write-off, a different name in the snapshot of a board that it shows renamed becomes the first name. That shows only if the rename disappears.

An earlier attempt let a snapshot without a rename replace the receiver's first name once the fleet had any write-off. It was undone: a tester showed that the snapshot of a holder that had not heard of a rename then reverted the present name on relays, and redirected joins by name. Names in the directory have no stamps that would tell the two apart.

A tablet that has the name only from the directory [asks for it again](names.md#names-of-unknown-age).

**Test.** `joiner_keeps_written_off_name`. `old_snapshot_reverts_name_on_relay` and `old_snapshot_redirects_join_by_name` show the faults of the attempt.

**Cost.** None.

## names-of-unknown-age

**A board name without a stamp was never corrected.**

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** After an upgrade, a join by an ambiguous name succeeded. After an unrelated write-off, a relayed earlier rename replaced a later name, and a valid join was refused. 0.4.0 fails both cases too.

**Cause.** Such names had no [stamp](names.md#downloaded-names-lack-stamps), and nothing asked for them again.

**Fix.** A tablet asks the next archive for them, on stream 25: for their renames, or for the names themselves once the fleet has a write-off. A write-off puts only the renamed boards in doubt, and a directory
marks such a name when it passes it on. Renames in the log that the archive lacks are applied again. For a board that it shows, a tablet takes only the first name, and also from another tablet.

In 100 random histories with a written-off rename on real nodes, 30 ended with that name on some device, or with different names on holders. None does now.

**Left.** Until it meets an archive, a device cannot order such a name of a board that it does not store. A peer without the rename may have applied its write-off, or may never have heard of it, and sends the same in both cases.
[Trusting such a peer](names.md#joiner-keeps-written-off-name) reverted valid names. For the same reason, a device that does not relay can take an archive's earlier name while a valid rename is on its way there.

**Test.** `unknown_age_name_joins_wrong_board`, `write_off_reverts_later_name`, `directory_keeps_written_off_name` and `join_at_mate_keeps_written_off_name`. `unstored_board_keeps_written_off_name` is an expected failure.

**Cost.** The renamed boards' names, once after the upgrade and after each write-off. If a write-off precedes the upgrade, all names once. Not measured.

## outdated-archive-join

**Open: a tablet leaves a closed board that it has joined from an outdated archive.**

**Found by** an independent model tester of recent fixes.

**How it showed.** With right clocks, a tablet joined a board a day after its closing, from an archive that had not heard of it. It left the board once the closing arrived. No edit is lost.

**Cause.** A meeting with any archive [confirms](names.md#tablet-leaves-reopened-board) that the open copy is no older than the join.

**No fix exists.** No message links the join and the closing. A closer with a right clock that closes a day before the join writes the same entry as one that is two days slow and closes a day after it.
The tablet and both archives get the same messages in both histories, if that clock is set before the closer's next meeting. The tablet must keep the board in the first and leave it in the second.
Deciding by the stamps would only move the fault to fleets with one archive and a slow clock, so no code was tried.

**Test.** `outdated_archive_join_leaves_closed_board` is an expected failure.

## relay-gives-written-off-name

**A holder took a written-off name from a relay.**

**Found by** an independent tester of the fixes of items.

**How it showed.** Two renames were written off, and the replacing snapshot came through a relay that had heard only of the first. The tablet kept that name.

**Cause.** A snapshot carried the sender's present name, which the receiver took for the first. That came from the fix of a [likelier fault](names.md#joiner-keeps-written-off-name) with the same effect.

**Fix.** A snapshot for a peer that has the board carries the first name, or none if the sender knows only that of a rename. An [archive's answer](names.md#names-of-unknown-age) overrides it.

Two earlier attempts omitted the name from a relay's snapshot. The case failed with both, and they were undone.

**Test.** `relay_gives_written_off_name`.

**Cost.** None.

## restored-archive-takes-written-off-name

**A restored archive kept the name of a written-off rename.**

**Found by** the model that fixed the [names of unknown age](names.md#names-of-unknown-age), as a sibling.

**How it showed.** After the write-off the archive and each new holder showed the lost name, and the earlier holder the first.

**Cause.** The backup preceded the board. The archive learned it from a tablet's directory, and took the present name for the first.

**Fix.** A device sends an archive the first names. The renames reach it as entries.

**Test.** `restored_archive_takes_written_off_name`.

**Cost.** A refilling archive lists a board under its first name until the rename arrives.

## tablet-leaves-reopened-board

**K39: a tablet left a board that was open again, or that it had joined when closed.**

**Found by** independent model testers of the clients, storage and field use.

**How it showed.** A catch-up or a rebuild that passed a closing and a reopening left the board. So did a join of a closed board that first installed an outdated, open copy.

**Cause.** The tablet left at any flush, on an intermediate state, and took every change from open to closed for a closing after its join.

**Fix.** It leaves only while no download is open, it shows all archived entries, and no reopening is held back. After a join, a closing counts only if it is the tablet's own, if the tablet has since been current with an archive or a gateway, or if its stamp is in a later second than the join. Where the clocks mislead, the tablet keeps a closed board or leaves one, and loses no edit.

**Test.** `catch_up_leaves_reopened_board`, `reopened_board_left_after_rebuild`, `rejoined_closed_board_is_left`, `closed_board_rejoined_after_rebuild`, `joined_closed_board_is_left`.

**Cost.** A tablet that is behind keeps a closed board until it has caught up.

**Left.** `fast_clock_keeps_closed_board` is expected to fail. The join and the closing are concurrent: no message links them. A tablet that is an hour fast and joins a minute before the closing has the same state and gets the same messages as a right one that joins 59 minutes after it, apart from later readings of its clock, which can have been set meanwhile. The first must leave and the second must stay, so no rule is right for both.

## watch-prints-outdated-name

**`watch` printed a board's earlier name.**

**Found by** an independent model tester of the clients.

**How it showed.** After two renames it reported an edit under the name of another board.

**Cause.** It kept the names from its start.

**Fix.** It reads the names for each event.

**Test.** `watch_prints_outdated_board_name`.

**Cost.** Not measured.

## written-off-labels-remain

**Open: a written-off name or closing can outlast meetings with an archive.**

**Found by** an independent model tester of the fixes of sessions. 0.4.0 fails all three cases too.

| Expected failure | How it shows | Cause |
|---|---|---|
| `restored_archive_named_by_late_joiner` | Every holder shows the written-off name | The restored archive learns the board from a tablet that knows only that name. The others then [take the archive's](names.md#names-of-unknown-age), even the creator. |
| `upgraded_tablet_confirms_name` | One holder keeps it | A name from 0.4.0 is passed on like a first name, so the receiver never asks an archive. |
| `relay_keeps_written_off_close` | A relay lists an unstored board as closed | An archive's answer has only names. |

**Fix.** None, and no code was tried.
