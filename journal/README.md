# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Figures and names are those of the entry's
time. The [manual](../README.md#documentation) describes the present. **Superseded** marks a design that the code no longer has.

## Replica and items

| entry | decision | status |
|---|---|---|
| [coverage-and-steps](coverage-and-steps.md) | Record what is covered instead of gaps, so that a step resumes from any peer | |
| [items-and-repair](items-and-repair.md) | Slots, counters, and the repair of concurrent moves | Incarnations and hidden values **superseded** by move-rules |
| [move-rules](move-rules.md) | Forwarding addresses, births, immediate repair and expiry | |
| [upgraded-tasks](upgraded-tasks.md) | Minimum versions keep an outdated copy pending where its slots must not be joined | |
| [repair-custody](repair-custody.md) | An archive sends its repairs first, and divides a backlog among sessions | |
| [writers-and-vectors](writers-and-vectors.md) | Stamps in seconds, heads of a board, a baseline per peer | Naming a cut **superseded** by set-tables |
| [writer-table](writer-table.md) | Cuts whose cost follows the devices, not the restarts | |
| [restart-cost](restart-cost.md) | A cut named by each device's count, and the floor for restarts | Registers **superseded** by set-tables, memory by writer-table |
| [aged-boards](aged-boards.md) | Returning tasks, heads and gateways after 120 days of history | |
| [clocks](clocks.md) | A wrong clock does not shift the fleet's times | |
| [write-offs](write-offs.md) | Declaring a lost transaction empty, and its return | |
| [hold-back](hold-back.md) | The sender withholds a backlog that the receiver could only hold back | |
| [hold-back-memory](hold-back-memory.md) | Memory for held-back entries follows the writers | |

## Sessions

| entry | decision | status |
|---|---|---|
| [session-streams](session-streams.md) | Prioritized streams, and the components of a session | |
| [link-class](link-class.md) | Declared and measured links | |
| [state-transfer](state-transfer.md) | One staged transfer for catch-ups and joins | |
| [gateway-cpu](gateway-cpu.md) | Why a gateway's sessions took a minute in a large camp | |
| [gateways](gateways.md) | Serving crews that never meet an archive | |
| [set-tables](set-tables.md) | Naming cuts and sets of boards on the wire | |
| [metered-delivery](metered-delivery.md) | What crosses a metered link | |
| [relay-budget](relay-budget.md) | What gives way when a relay is full | |
| [neighborhood-completion](neighborhood-completion.md) | An archive adds the boards that let a relay serve crews that it has not heard of | |
| [neighborhoods](neighborhoods.md) | Which boards a tablet carries for others | Link boards by IP address and the stages **superseded** by gateways and session-streams |
| [archive-planning](archive-planning.md) | Recent history in memory, for 500 catch-ups at once | |
| [archive-capacity](archive-capacity.md) | One transfer for a crew, and the order of work, for 2,000 catch-ups at once | |
| [lossy-links](lossy-links.md) | Congestion control, and the window of relay data | |
| [sessions](sessions.md) | One request at a time, in stages | **Superseded** by session-streams |
| [coalesced-catch-up](coalesced-catch-up.md) | Coalesced steps, beside snapshots | **Superseded** by state-transfer |
| [coalesced-resumption](coalesced-resumption.md) | Resuming a coalesced step from stored bytes | **Superseded** by state-transfer |
| [crew-download](crew-download.md) | A crew's leader, on a link chosen by round trip | **Superseded** by session-streams and link-class |

## Codec

| entry | decision | status |
|---|---|---|
| [state-transfer-codec](state-transfer-codec.md) | The codec of state transfers, and its floor | |
| [forwarding-records](forwarding-records.md) | Compress the paths of departed tasks, but omit and hash nothing | |
| [catch-up-codec](catch-up-codec.md) | The range coder, the dictionary, and what each model gains | The snapshot codec **superseded** by state-transfer |
| [net-differences](net-differences.md) | Send each slot's net change | Its codec **superseded** by state-transfer-codec, and the values of hidden slots by move-rules |
| [catch-up-floor](catch-up-floor.md) | How far a lossless catch-up can shrink | **Superseded** by state-transfer-codec |
| [text-model](text-model.md) | Words, phrases and priming | |
| [codec-cpu](codec-cpu.md) | The codec's CPU time | |
| [uploads](uploads.md) | Hashes for an upload's ids, and repairs coded against the upload | |
| [tablet-cpu](tablet-cpu.md) | A tablet's CPU time in a catch-up, and the time beyond the link | |
| [larger-fleets](larger-fleets.md) | Bytes per transaction with 40,000 tablets | |
| [relay-throughput](relay-throughput.md) | Bulk frames on fast links | |

## Node

| entry | decision | status |
|---|---|---|
| [store](store.md) | SQLite, the layout of the log, damage and a full disk | The causes of errors **superseded** by disk-faults |
| [disk-faults](disk-faults.md) | Failed reads, failed syncs and quotas | |
| [mirror](mirror.md) | A second copy of a device's own entries | |
| [node-scheduling](node-scheduling.md) | One writer thread, and a pool for sessions | |
| [commit-latency](commit-latency.md) | Short units of background work | |
| [tablet-memory](tablet-memory.md) | Where a tablet's memory goes | |
| [tls](tls.md) | Small certificates, and no resumption | |
| [discovery](discovery.md) | Whom to dial in a camp | |
| [history-index](history-index.md) | An archive's index from items to transactions | |

## Interfaces

| entry | decision | status |
|---|---|---|
| [http](http.md) | Streamed reads, errors, OpenAPI and idle connections | |
| [api-connections](api-connections.md) | Half-closed clients, JSON memory and exact numbers | |
| [board-properties](board-properties.md) | Renaming and closing boards, and accepting conflicts | |
| [device-reports](device-reports.md) | What an archive knows about each device | The arrival rows **superseded** by headquarters-timings |
| [headquarters-timings](headquarters-timings.md) | Timing headquarters' features at full size, arrival rows by device, and the reports' share of bytes | |
| [command-line](command-line.md) | The allocator, repeated imports and reading CSV | |
| [text-and-import](text-and-import.md) | One key for names and search, and cells that an import keeps | |

## Checks

| entry | decision | status |
|---|---|---|
| [checker-rules](checker-rules.md), [simulator-model](simulator-model.md), [runner-model](runner-model.md), [audit-campaigns](audit-campaigns.md), [benchmark-methods](benchmark-methods.md) | What each test tool of 0.4.0 assumes and checks | |
| [history-checker](history-checker.md) | Happens-before from what clients saw | |
| [item-check](item-check.md) | Checking a task in every read during a conflict | |
| [delivery-check](delivery-check.md) | Which transactions must be delivered | Extended by round-trip-check |
| [round-trip-check](round-trip-check.md) | Delivery without a visit to an archive | |
| [simulator](simulator.md) | Virtual time, forks and sampling | |
| [fleet-runs](fleet-runs.md) | Scenarios on real processes, and what they found | |
| [real-machines-0.4](real-machines-0.4.md) | Runs of 0.4.0 over lossy links and under faults, and the link measurement that they corrected | |
| [promise-audit](promise-audit.md) | The independent audit, and what it found | |
| [continuous-integration](continuous-integration.md) | Skips, mutants and parallel stages | |
| [benchmark-workload](benchmark-workload.md) | Preparing an archive without playing the fleet | |
| [uneven-workload](uneven-workload.md) | Unequal incidents and busy boards | |

## Releases

| entry | content |
|---|---|
| [baseline](baseline.md) | Commit `99d2743`, against which later versions are measured |
| [release-0.2](release-0.2.md), [release-0.3](release-0.3.md), [release-0.4](release-0.4.md) | Each release against the previous one |
| [release-0.3-results](release-0.3-results.md) | Every figure that the manual of 0.3.0 published |
| [code-review](code-review.md) | A review of the code before 0.3.0 |

## Bugs

One entry per bug of release 0.4.0, or of a fix since: who found it, how it showed, its cause, its fix and its test. Ids such as K1 are those of the review of 0.4.0.
The README lists the [open ones](../README.md#known-issues), and [contradictions-0.4](contradictions-0.4.md) the contradictions in that release's manual.

| entry | bug |
|---|---|
| [arriving-namesake-inherits-edit](bug-arriving-namesake-inherits-edit.md) | An edit of a task of 0.3.0 also showed on its namesake from the same transaction |
| [compensation-waits](bug-compensation-waits.md) | An unrelated transaction delayed the compensation of a repeated draw |
| [expiry-destroys-live-task](bug-expiry-destroys-live-task.md) | K1: an archive's expiry destroyed a live task on every device |
| [fast-peer-keeps-retry](bug-fast-peer-keeps-retry.md) | Another device's fast clock made a retry stay |
| [history-invents-suffix](bug-history-invents-suffix.md) | History listed a suffix that no device had shown |
| [namesake-blocks-write-back](bug-namesake-blocks-write-back.md) | A retry stayed because of a task with the same id on another board |
| [namesakes-exchange-operations](bug-namesakes-exchange-operations.md) | A move, edit or delete of a task of 0.3.0 reached its namesake |
| [outdated-archive-join](bug-outdated-archive-join.md) | Open: a tablet leaves a closed board that it has joined from an outdated archive |
| [own-edit-ties-with-write-back](bug-own-edit-ties-with-write-back.md) | A tablet's own edit tied with an archive's write-back of its retry |
| [partial-holders-separate-in-part](bug-partial-holders-separate-in-part.md) | Open: without an archive, partial holders lose, double or misplace a task of 0.3.0 |
| [reissue-misdirects-edits-of-twins](bug-reissue-misdirects-edits-of-twins.md) | Open: a write-off and its reissue lose or misdirect an edit of a twin of 0.3.0 |
| [relay-gives-written-off-name](bug-relay-gives-written-off-name.md) | A holder took a written-off name from a relay |
| [retitled-twin-stays-on-two-boards](bug-retitled-twin-stays-on-two-boards.md) | A task of 0.3.0 with a twin stayed on two boards, or survived its delete |
| [retried-replacement-loses-edits](bug-retried-replacement-loses-edits.md) | Open: a retried delete and create of one id destroys the live item |
| [retry-names-other-birth](bug-retry-names-other-birth.md) | A retry was not recognized if one of its items had been replaced |
| [ambiguous-retry-stays](bug-ambiguous-retry-stays.md) | Open: a retry stays after a slow clock, on another item, or on a namesake of 0.3.0 |
| [snapshot-drops-items-after-suffix](bug-snapshot-drops-items-after-suffix.md) | K2: A snapshot silently dropped the items after an id with a suffix |
| [join-loses-dependency](bug-join-loses-dependency.md) | K3: A join lost a dependency, so an effect showed without its cause and a draw counted twice |
| [recovery-forgets-revocations](bug-recovery-forgets-revocations.md) | K4: a recovery forgot revocations |
| [roll-back-keeps-task-index](bug-roll-back-keeps-task-index.md) | K5: after one failed read or write, a step was shown without its repair |
| [edit-before-lost-delete](bug-edit-before-lost-delete.md) | K6: an edit before a delete that lost never reached the task |
| [create-and-move-merges](bug-create-and-move-merges.md) | K7: a task that was created and moved in one transaction merged with another |
| [request-id-twice-after-restore](bug-request-id-twice-after-restore.md) | K8: after a restore, a `request_id` applied twice |
| [retry-after-trimmed-return-reverts-edit](bug-retry-after-trimmed-return-reverts-edit.md) | K8: after a restore, a retry overwrote the edits that had followed its first commit |
| [sequential-moves-merge-namesakes](bug-sequential-moves-merge-namesakes.md) | K9: three sequential moves destroyed a task of 0.3.0 |
| [substitute-of-0-4-beats-late-edit](bug-substitute-of-0-4-beats-late-edit.md) | The tombstone that 0.4.0 writes for a written-off value beat an edit that arrived later |
| [succession-of-0-4-beats-later-move](bug-succession-of-0-4-beats-later-move.md) | Open: a device of 0.4.0 lets the succession of a task of 0.3.0 beat a later move |
| [successor-duplicates-task](bug-successor-duplicates-task.md) | K10: a task of 0.3.0 stayed on two boards for good |
| [retry-acknowledged-without-sync](bug-retry-acknowledged-without-sync.md) | K11: after a kill, a retry was acknowledged without a sync |
| [rebuild-discards-intact-entries](bug-rebuild-discards-intact-entries.md) | K12: a rebuild discarded intact entries and reported success |
| [created-board-joining-after-damage](bug-created-board-joining-after-damage.md) | K13: after damage, a board that the device had created was `joining` on every device |
| [commit-acknowledged-without-mirror](bug-commit-acknowledged-without-mirror.md) | K14: commits were acknowledged without a durable copy in the mirror |
| [stale-commit-count-hides-log-damage](bug-stale-commit-count-hides-log-damage.md) | K15: a stale `commit-count` hid damage to the write-ahead log |
| [twins-stay-pending-without-archive](bug-twins-stay-pending-without-archive.md) | Open: twins of 0.3.0 with different titles stay pending until an archive has them |
| [unknown-past-redirects-operations](bug-unknown-past-redirects-operations.md) | An edit or a delete of a task of 0.3.0 went to its namesake after a long log or a write-off |
| [upgraded-task-shows-twice-before-repair](bug-upgraded-task-shows-twice-before-repair.md) | A task of 0.3.0 showed twice until an archive's repair arrived |
| [write-back-beats-later-delete](bug-write-back-beats-later-delete.md) | An archive's write-back beat a delete in the second of a retried move |
| [write-off-erases-fields](bug-write-off-erases-fields.md) | K16: the write-off of a move erased the task's other fields |
| [two-write-offs-erase-fields](bug-two-write-offs-erase-fields.md) | K17: two write-offs erased the fields of a task that neither touched |
| [write-off-duplicates-task](bug-write-off-duplicates-task.md) | K18: the write-off of a move left its task on two boards |
| [write-off-drops-later-edits](bug-write-off-drops-later-edits.md) | K19: a write-off dropped edits that followed it |
| [join-after-write-off](bug-join-after-write-off.md) | K20: A join after a write-off showed half a transaction |
| [rebuild-forgets-write-offs](bug-rebuild-forgets-write-offs.md) | K21: a rebuild forgot write-offs |
| [upgrade-applies-reissue-twice](bug-upgrade-applies-reissue-twice.md) | K22: the upgrade of a killed tablet counted a written-off transaction twice |
| [own-entries-never-return-whole](bug-own-entries-never-return-whole.md) | K23: a tablet that was restored behind a gateway never got its own entries back whole |
| [rebuild-unpins-archive-entries](bug-rebuild-unpins-archive-entries.md) | K24: after a rebuild, a tablet evicted the second copy of an archive's entries |
| [second-copy-of-archive-entry-not-renewed](bug-second-copy-of-archive-entry-not-renewed.md) | K24: after a restore, nothing renewed the second copy of an archive's own entries |
| [commit-order-after-rebuild](bug-commit-order-after-rebuild.md) | K25: after a rebuild, a commit did not follow the device's earlier ones |
| [cancelled-request-commits-after-rebuild](bug-cancelled-request-commits-after-rebuild.md) | K26: after a rebuild, a cancelled request committed |
| [precondition-on-withheld-value](bug-precondition-on-withheld-value.md) | K27: a precondition passed on a withheld, outdated value |
| [large-repair-dropped](bug-large-repair-dropped.md) | K28: a repair above 8 MiB was dropped |
| [init-erases-register](bug-init-erases-register.md) | K29: `init` erased the device register, so an index was given twice |
| [set-before-losing-delete](bug-set-before-losing-delete.md) | K30: a `set` in the transaction of a delete that lost was dropped |
| [upgraded-tasks-merge-or-lose-moves](bug-upgraded-tasks-merge-or-lose-moves.md) | K31: two tasks of 0.3.0 with one id merged, and an earlier move beat a later |
| [fast-clock-on-other-item](bug-fast-clock-on-other-item.md) | K32: a fast clock on one item misordered the edits of another |
| [stale-tablet-behind-relays](bug-stale-tablet-behind-relays.md) | K33: A stale tablet behind relays stayed stale until a timer ended it |
| [meeting-ends-before-repairs](bug-meeting-ends-before-repairs.md) | K34: A complete meeting with an idle archive left 89 of 170 boards different |
| [meeting-ends-after-second-request](bug-meeting-ends-after-second-request.md) | A meeting with an archive was complete before the entries of a second request were exchanged |
| [repeated-upload-fills-windows](bug-repeated-upload-fills-windows.md) | K35: an upload that the archive could not use filled every short window |
| [new-board-blocks-catch-up](bug-new-board-blocks-catch-up.md) | K36: A tablet that had created a board got nothing from a fresher crew mate |
| [peered-archives-never-refill](bug-peered-archives-never-refill.md) | K37: two peered archives never refilled through relays |
| [stalled-uplink-never-times-out](bug-stalled-uplink-never-times-out.md) | K38: a live uplink whose peer stopped reading never timed out |
| [tablet-leaves-reopened-board](bug-tablet-leaves-reopened-board.md) | K39: a tablet left a board that was open again, or that it had joined when closed |
| [newer-snapshots-block-crew-mate](bug-newer-snapshots-block-crew-mate.md) | K40: Newer snapshots of some boards made a tablet refuse a crew mate's complete set |
| [refill-request-outlives-archive](bug-refill-request-outlives-archive.md) | K41: a withdrawn archive's refill request filled couriers for good |
| [history-above-visible-cut-fills-relay](bug-history-above-visible-cut-fills-relay.md) | K42: archived history above the visible cut was never evicted |
| [left-snapshot-consumed-by-gateway](bug-left-snapshot-consumed-by-gateway.md) | K43: leaving the only board and joining another discarded the board's last snapshot |
| [visitor-empties-gateway](bug-visitor-empties-gateway.md) | K44: one visitor made a gateway discard all its boards |
| [join-prevents-rebase](bug-join-prevents-rebase.md) | K45: A stale tablet with an open join was still stale after a complete meeting with an archive |
| [no-start-on-full-disk](bug-no-start-on-full-disk.md) | K46: a node did not start on a full disk |
| [full-disk-keeps-relay-data](bug-full-disk-keeps-relay-data.md) | K47: writes got `storage_full` while relay data stayed |
| [edited-large-item-restarts-join](bug-edited-large-item-restarts-join.md) | K48: A join never ended in short windows if its large item was edited between them |
| [large-frame-never-resumes](bug-large-frame-never-resumes.md) | K48: a large item or transaction started again in every short window |
| [partial-frames-displace-each-other](bug-partial-frames-displace-each-other.md) | K49: two peers' partial frames displaced each other |
| [directory-and-notices-need-one-window](bug-directory-and-notices-need-one-window.md) | K50: the directory and the notices each needed one unbroken window |
| [overtaken-transfer-restarts-daily](bug-overtaken-transfer-restarts-daily.md) | K51: a state transfer that was overtaken once a day never ended |
| [rebase-drops-gap-entries](bug-rebase-drops-gap-entries.md) | K52: A stale tablet kept dropping the entries that its snapshots needed |
| [reused-id-blocks-join](bug-reused-id-blocks-join.md) | K53: An id that was reused for many large items made its board impossible to join, or made the sender panic |
| [catch-ups-exhaust-memory](bug-catch-ups-exhaust-memory.md) | K54: an archive held each slow catch-up's whole backlog in memory |
| [database-removed-while-running](bug-database-removed-while-running.md) | K55: a database that was removed under a running node was not rebuilt |
| [silent-first-address](bug-silent-first-address.md) | K56: a peer's second address was never tried if the first was silent |
| [boardless-tablet-cannot-join](bug-boardless-tablet-cannot-join.md) | K57: A tablet that had never shown a board could not join from a holder that was one edit behind |
| [join-overtaken-by-catch-ups](bug-join-overtaken-by-catch-ups.md) | K58, open: a join through a courier never ends while the joiner's own board is always fresher |
| [rejoin-blocked-by-created-board](bug-rejoin-blocked-by-created-board.md) | K59: after a rebuild, a board that the tablet had created blocked the join of its crew's board |
| [standby-ignores-silent-archive](bug-standby-ignores-silent-archive.md) | K60: a standby archive did not take over from a silent one for 155 s |
| [slow-catch-up-hides-crew-edits](bug-slow-catch-up-hides-crew-edits.md) | K61: One conflict in a slow catch-up hid a crew mate's live edits |
| [conflict-list-blocks-shutdown](bug-conflict-list-blocks-shutdown.md) | K62: a list of 50,000 conflicts could not be cancelled |
| [long-paths-block-archive](bug-long-paths-block-archive.md) | K63: a conflict of moves through 1,500 boards blocked the archive |
| [neighborhood-exceeds-decoder-limit](bug-neighborhood-exceeds-decoder-limit.md) | K64: five of the largest replica sets broke every meeting of a gateway |
| [large-board-cannot-be-saved](bug-large-board-cannot-be-saved.md) | K65: a board above 1 GB was accepted, but could not be saved |
| [acceptance-hides-later-conflict](bug-acceptance-hides-later-conflict.md) | K66: a new overdraw was never listed if its count had once been accepted |
| [import-misreads-decimal-mark](bug-import-misreads-decimal-mark.md) | K67: an import stored the count "2,000" as 2 |
| [resumed-import-duplicates-supplies](bug-resumed-import-duplicates-supplies.md) | K68: a resumed import duplicated supplies on the wrong boards |
| [restored-archive-dates-stale-boards](bug-restored-archive-dates-stale-boards.md) | K69: a restored or refilling archive dated stale or empty boards as current |
| [conflicts-lose-causes](bug-conflicts-lose-causes.md) | K70: an archive omitted most conflicts' causes |
| [page-skips-items](bug-page-skips-items.md) | K71: pages skipped items after a duplicate id was resolved |
| [history-claims-completeness](bug-history-claims-completeness.md) | K72: history said `is_complete` while transactions were missing |
| [history-names-winner-as-loser](bug-history-names-winner-as-loser.md) | K73: history named a conflict's winner as its loser |
| [history-of-upgraded-task-is-cut](bug-history-of-upgraded-task-is-cut.md) | K74: the history of a task of release 0.3 lost its past |
| [write-off-restores-values-of-twin](bug-write-off-restores-values-of-twin.md) | After a write-off, a task of 0.3.0 got the values of its twin |
| [written-off-merge-duplicates-task](bug-written-off-merge-duplicates-task.md) | The write-off of a move that had merged two tasks of 0.3.0 left the other one doubled |
| [written-off-value-without-archive](bug-written-off-value-without-archive.md) | Without an archive, a task that needed a written-off value stayed pending |
| [wrong-last-change](bug-wrong-last-change.md) | K75: `last_change` named the wrong transaction |
| [join-by-outdated-name](bug-join-by-outdated-name.md) | K76: a sync joined boards by outdated names |
| [board-names-differ](bug-board-names-differ.md) | K77: devices kept different names of one board |
| [closed-conflicts-return](bug-closed-conflicts-return.md) | K78, U5: closed or accepted moves were listed again, or stayed on other crews' tablets |
| [wrong-edits-after-close](bug-wrong-edits-after-close.md) | K79: `edit_after_close` listed every unedited item, or missed a delete |
| [import-misreads-second-header](bug-import-misreads-second-header.md) | K80: two concatenated exports were imported into the wrong fields |
| [import-into-closed-board](bug-import-into-closed-board.md) | K81: an import with a closed board wrote part of the file |
| [import-duplicates-existing-item](bug-import-duplicates-existing-item.md) | K82: an import created an existing item again |
| [export-with-repeated-id-is-refused](bug-export-with-repeated-id-is-refused.md) | K83: an export with one id on two boards could not be imported |
| [export-truncates-linked-file](bug-export-truncates-linked-file.md) | K84: a failed export through a symbolic link destroyed the earlier export |
| [export-omits-board-name](bug-export-omits-board-name.md) | K85: a board that was created during an export had no name in it |
| [filter-matches-wrong-items](bug-filter-matches-wrong-items.md) | K86: `filter` took different names for equal |
| [departure-of-earlier-item](bug-departure-of-earlier-item.md) | K87: `departures` named the destination of an earlier item with the id |
| [create-refused-for-left-board](bug-create-refused-for-left-board.md) | K88: a create was refused because of a board that was left |
| [oversized-item-refuses-removal](bug-oversized-item-refuses-removal.md) | K89: an oversized item refused the removal of a field |
| [suffix-outlives-delete](bug-suffix-outlives-delete.md) | K90: within a transaction, a suffix outlived the other item |
| [failed-sync-joins-board](bug-failed-sync-joins-board.md) | K91: a sync that failed still joined its boards |
| [no-coalescing-loses-ids](bug-no-coalescing-loses-ids.md) | K92: `--no-coalescing` lost transaction ids beside a crew mate |
| [tablet-starts-nine-threads](bug-tablet-starts-nine-threads.md) | K93: a tablet without boards started nine threads for sessions |
| [live-session-postpones-snapshots](bug-live-session-postpones-snapshots.md) | T1: stale tablets stayed stale in live sessions with a current gateway |
| [campaign-false-failures](bug-campaign-false-failures.md) | T3: Simulated campaigns failed on four seeds in which the engine was right |
| [expired-history-takes-a-second-round-trip](bug-expired-history-takes-a-second-round-trip.md) | T3: seed 502392 ends before a stale tablet's second round trip |
| [stalled-reader-holds-cut](bug-stalled-reader-holds-cut.md) | T4: each stalled reader of a cut held 14 MB |
| [bindings-omit-pending-tasks](bug-bindings-omit-pending-tasks.md) | T5: the bindings' `read` and `find_items` omitted pending tasks |
| [client-sends-infinity-as-null](bug-client-sends-infinity-as-null.md) | T6: the Rust client sent an infinite number as `null` |
| [console-edits-other-item](bug-console-edits-other-item.md) | W1: the console edited another item with the same id |
| [console-deletes-changed-item](bug-console-deletes-changed-item.md) | W2: the console deleted an item that had gained a field or another count |
| [second-tab-doubles-draw](bug-second-tab-doubles-draw.md) | W3: a second tab did not know of an unresolved write |
| [double-tap-submits-form](bug-double-tap-submits-form.md) | W4: a double tap or a further Enter committed a draw of 1 |
| [copy-has-unseen-count](bug-copy-has-unseen-count.md) | W5: the copy of a deleted supply got a count that the form never showed |
| [console-overdraws-without-asking](bug-console-overdraws-without-asking.md) | W6: the console drew below zero without a confirmation |
| [added-field-has-wrong-type](bug-added-field-has-wrong-type.md) | W7: a field that was added in the console got the wrong type |
| [rename-overwrites-unseen-name](bug-rename-overwrites-unseen-name.md) | W8: Rename or close overwrote a name that its user had not seen |
| [live-uplink-stops-passing-reports](bug-live-uplink-stops-passing-reports.md) | U1: a gateway that stayed connected stopped passing on reports |
| [holders-lack-the-task](bug-holders-lack-the-task.md) | U2: "Who has it?" listed tablets that do not show the task |
| [sync-notice-keeps-old-age](bug-sync-notice-keeps-old-age.md) | U3: the notice of a sync said "under a minute ago" for hours |
| [slow-clock-makes-board-look-fresh](bug-slow-clock-makes-board-look-fresh.md) | U4: a slow clock made a board that was 5 hours old look current |
| [unshared-board-count](bug-unshared-board-count.md) | U6, U7: `unshared_board_count` was wrong in both directions |
| [search-matches-generated-ids](bug-search-matches-generated-ids.md) | U8: the console's search matched ids that it never shows |
| [lost-move-has-no-title](bug-lost-move-has-no-title.md) | U9: a crew whose move lost saw an id instead of the task's title |
| [acceptance-after-transfer-is-ignored](bug-acceptance-after-transfer-is-ignored.md) | An acceptance of an edit after a closing did not count on the archive |
| [archive-cannot-cancel-join](bug-archive-cannot-cancel-join.md) | An archive could not cancel a mistyped join |
| [archive-rebuild-forgets-empty-board](bug-archive-rebuild-forgets-empty-board.md) | An archive's rebuild forgot the boards without entries |
| [archived-mirror-blocks-rebuild](bug-archived-mirror-blocks-rebuild.md) | A damaged tablet with a long mirror did not start on a full disk |
| [archives-complete-without-history](bug-archives-complete-without-history.md) | A complete meeting of two archives left out the listener's archived transactions |
| [awaited-verification-never-resumes](bug-awaited-verification-never-resumes.md) | A damaged board was not replaced through a relay with short windows |
| [bad-last-page-stops-mirror](bug-bad-last-page-stops-mirror.md) | A mirror with a bad last page took no more commits |
| [bad-sector-in-header-blocks-start](bug-bad-sector-in-header-blocks-start.md) | A bad sector in the database's header prevented every start |
| [bad-sector-in-link-counts](bug-bad-sector-in-link-counts.md) | A bad sector in the day's link counts made status, export and revoke fail |
| [bad-sector-in-log-blocks-start](bug-bad-sector-in-log-blocks-start.md) | A bad sector in the write-ahead log or in `commit-count` failed every start |
| [bad-sector-in-small-mirror](bug-bad-sector-in-small-mirror.md) | A bad sector in a short mirror failed meetings |
| [bad-sector-in-token-blocks-start](bug-bad-sector-in-token-blocks-start.md) | A bad sector in `api-token` failed every start |
| [blocked-join-hides-gap-of-rebase](bug-blocked-join-hides-gap-of-rebase.md) | A blocked join kept a rebase from asking for a board's history |
| [board-mirror-fills-disk](bug-board-mirror-fills-disk.md) | The board mirror filled a tablet's disk, and writes were refused for good |
| [cached-boards-block-uploads](bug-cached-boards-block-uploads.md) | A relay's cached boards kept out entries that an archive lacked |
| [catch-up-adds-foreign-dependency](bug-catch-up-adds-foreign-dependency.md) | A catch-up made a tablet's next edit wait for a transaction on a board that it never stored |
| [chains-outside-conditions](bug-chains-outside-conditions.md) | Open: some chains of meetings deliver nothing |
| [checker-requires-lost-create](bug-checker-requires-lost-create.md) | The checker required an item whose create was lost with every disk |
| [checks-miss-data-loss](bug-checks-miss-data-loss.md) | The model test, the simulator and the audit passed a release that loses data |
| [closed-http-1-0-request-continues](bug-closed-http-1-0-request-continues.md) | Closing an HTTP/1.0 connection did not cancel its request |
| [commit-file-with-repeated-key](bug-commit-file-with-repeated-key.md) | `commit` ignored the first of two equal keys |
| [complete-meeting-leaves-steps-unapplied](bug-complete-meeting-leaves-steps-unapplied.md) | After a complete meeting with the archive, a tablet held back all that it had downloaded |
| [conflict-lists-differ](bug-conflict-lists-differ.md) | Devices with the same transactions listed different lost moves |
| [console-removes-untouched-field](bug-console-removes-untouched-field.md) | Edit removed a field that had become a boolean meanwhile |
| [console-edit-stops-at-left-board](bug-console-edit-stops-at-left-board.md) | Edit did not follow a task from a board that was closed or left |
| [console-saves-draw-after-not-saved](bug-console-saves-draw-after-not-saved.md) | The console said "Not saved", and then saved that draw |
| [console-untrue-details](bug-console-untrue-details.md) | The console made several small untrue statements |
| [slow-node-changes-field-type](bug-slow-node-changes-field-type.md) | On a slow node, the console saved a new field with the wrong type |
| [console-stores-number-as-text](bug-console-stores-number-as-text.md) | The console stored a number as text in a numeric field with a repeated `n/a` |
| [fast-clock-misorders-last-change](bug-fast-clock-misorders-last-change.md) | Open: after a third device's fast clock, `last_change` names an older edit |
| [late-additions-stay-accepted](bug-late-additions-stay-accepted.md) | Open: late additions that sum to zero do not reopen an accepted negative count |
| [converted-acceptance-hides-later-overdraw](bug-converted-acceptance-hides-later-overdraw.md) | The conversion of an acceptance of 0.4.0 hid a later overdraw |
| [corrected-clock-loses-relayed-join](bug-corrected-clock-loses-relayed-join.md) | A relayed join was ignored after a fast clock was corrected |
| [create-listed-as-lost-move](bug-create-listed-as-lost-move.md) | A concurrent create was listed as a lost move |
| [crew-mate-lacks-unchanged-board](bug-crew-mate-lacks-unchanged-board.md) | Open: a crew mate cannot bring a tablet up to date without carrying its other boards |
| [crew-mate-not-asked-again](bug-crew-mate-not-asked-again.md) | A tablet did not ask a crew mate again after another link had brought the history that the crew mate lacked |
| [cut-snapshot-blocks-join-from-log](bug-cut-snapshot-blocks-join-from-log.md) | A partial snapshot kept a tablet from joining a board from its log |
| [damage-on-full-disk-shows-older-state](bug-damage-on-full-disk-shows-older-state.md) | A tablet that is damaged after a full disk can show an older state |
| [damaged-authority-enrolls-foreign-device](bug-damaged-authority-enrolls-foreign-device.md) | A damaged `authority.pem` enrolled devices in another fleet |
| [damaged-custody-entry-is-not-fetched](bug-damaged-custody-entry-is-not-fetched.md) | A damaged unarchived entry was not fetched again without relaying |
| [damaged-entry-fails-meeting-report](bug-damaged-entry-fails-meeting-report.md) | A damaged held-back entry turned a finished meeting into `storage_failed` |
| [damaged-header-discards-log](bug-damaged-header-discards-log.md) | One wrong byte in the database's first page discarded an archive's log |
| [damaged-report-hides-holder](bug-damaged-report-hides-holder.md) | A damaged row hid a holder until its boards changed |
| [damaged-root-page-hides-log](bug-damaged-root-page-hides-log.md) | One damaged byte in an interior page discarded an archive's whole log |
| [damaged-run-blocks-catch-up](bug-damaged-run-blocks-catch-up.md) | A gap in an archive's log stopped every catch-up that crossed it |
| [damaged-run-keeps-task-pending](bug-damaged-run-keeps-task-pending.md) | One destroyed entry on an archive kept unrelated tasks pending for good |
| [damaged-tablet-on-full-disk](bug-damaged-tablet-on-full-disk.md) | A damaged tablet without free space did not start |
| [damaged-token-blocks-start](bug-damaged-token-blocks-start.md) | A damaged `api-token` prevented every start |
| [deleted-supply-never-expires](bug-deleted-supply-never-expires.md) | A deleted supply's values no longer expired |
| [destroyed-task-stays-lost](bug-destroyed-task-stays-lost.md) | A task that 0.4.0 had destroyed did not return in a mixed fleet |
| [device-history-names-other-item](bug-device-history-names-other-item.md) | History listed an edit of a suffixed item under the id of another |
| [double-tap-confirms-overwrite](bug-double-tap-confirms-overwrite.md) | A double tap on Save overwrote a value that its user had not seen |
| [edit-burst-beats-later-edit](bug-edit-burst-beats-later-edit.md) | After a write from a fast clock, a burst of edits beats a later concurrent edit |
| [edit-on-shared-board-reaches-namesake](bug-edit-on-shared-board-reaches-namesake.md) | An edit or a delete on a board that had held two tasks of 0.3.0 changed the wrong one |
| [edit-waits-for-unstored-board](bug-edit-waits-for-unstored-board.md) | Open: an edit waits for its unarchived causal past on boards that the tablet does not store |
| [empty-board-update](bug-empty-board-update.md) | `PATCH /v1/boards/ID` with `{}` committed an empty transaction |
| [environment-overrides-data-directory](bug-environment-overrides-data-directory.md) | `RIDGESYNC_API` took precedence over `--data-dir` |
| [export-drops-closed](bug-export-drops-closed.md) | The import of an export gave a closed board as open |
| [failed-read-empties-mirror](bug-failed-read-empties-mirror.md) | One failed read emptied the mirror during its trim |
| [failed-read-erases-link-counts](bug-failed-read-erases-link-counts.md) | One failed read erased the day's link counts |
| [failed-read-omits-holder](bug-failed-read-omits-holder.md) | One failed read left a holder out of the answer |
| [failed-revocation-is-listed-as-revoked](bug-failed-revocation-is-listed-as-revoked.md) | A refused revocation was listed as revoked |
| [false-successor-after-repair](bug-false-successor-after-repair.md) | A task of 0.3.0 was taken for a namesake of itself, and showed an overwritten value |
| [finite-stream-truncated](bug-finite-stream-truncated.md) | A shutdown ended a finite change stream as if it were complete |
| [full-disk-drops-custody-after-rebuild](bug-full-disk-drops-custody-after-rebuild.md) | After a rebuild, a full disk deleted the last copy of an entry in custody |
| [full-disk-never-trims-mirror](bug-full-disk-never-trims-mirror.md) | A tablet whose own writes had filled its disk refused writes for good, also after uploading them |
| [full-neighborhood-refuses-join](bug-full-neighborhood-refuses-join.md) | A relay that knew 250,000 boards of other tablets could refuse a join request |
| [full-tablet-cannot-upload](bug-full-tablet-cannot-upload.md) | The saved edits of a tablet with a full disk did not leave it |
| [full-tablet-never-spreads-revocation](bug-full-tablet-never-spreads-revocation.md) | A revocation that arrived on a full disk was never passed on |
| [full-tablet-serves-revoked-device](bug-full-tablet-serves-revoked-device.md) | A tablet without free space kept serving a revoked device |
| [full-tablet-with-new-board-hangs-meeting](bug-full-tablet-with-new-board-hangs-meeting.md) | A meeting with a full tablet hung if the peer asked for its new board |
| [full-tablets-never-resume-session](bug-full-tablets-never-resume-session.md) | A first fix of uploads from a full disk left the session of two full tablets open forever |
| [future-board-age](bug-future-board-age.md) | A stored board age that was ahead of the clock made stale boards look current |
| [gateway-join-leaves-closed-board](bug-gateway-join-leaves-closed-board.md) | A tablet left a board that it had joined through a gateway after the closing |
| [gateway-never-compensates](bug-gateway-never-compensates.md) | A restored tablet that had become a gateway never compensated a repeated request |
| [gateway-without-archive-blocks-join](bug-gateway-without-archive-blocks-join.md) | A gateway that had lost its uplink blocked a new tablet's join |
| [heads-from-0-4-lose-dependency](bug-heads-from-0-4-lose-dependency.md) | An upgraded tablet took over a dependency loss and wrong stamps from a peer of release 0.4.0 |
| [history-gives-up-after-200-changes](bug-history-gives-up-after-200-changes.md) | History left a loss undetermined after 200 reads instead of 1,200 |
| [history-lists-internal-writes](bug-history-lists-internal-writes.md) | History listed writes that no client had sent |
| [history-lists-unrelated-item](bug-history-lists-unrelated-item.md) | History merged two items with one id |
| [history-omits-merged-create-of-moved-task](bug-history-omits-merged-create-of-moved-task.md) | History lacked the edits on the board where a task was created and moved in one transaction |
| [history-page-invents-loss-after-tie](bug-history-page-invents-loss-after-tie.md) | A page of history listed a loss that the whole history did not have |
| [history-pages-hide-losses](bug-history-pages-hide-losses.md) | A page of history missed losses to writes outside it |
| [holder-and-archive-restored-within-days](bug-holder-and-archive-restored-within-days.md) | An archive's own entry was lost if its holder and the only archive lost their disks within 14 days |
| [import-accepts-rounded-identifier](bug-import-accepts-rounded-identifier.md) | An import stored a rounded id without an error |
| [import-before-sync-overwrites-edits](bug-import-before-sync-overwrites-edits.md) | An import on a device that had not received an item overwrote its edits |
| [import-doubles-added-counter](bug-import-doubles-added-counter.md) | An import counts a tablet's additions twice, if `add` began the counter |
| [import-on-0-4-archive-overwrites-edits](bug-import-on-0-4-archive-overwrites-edits.md) | The new command imported through a lagging archive of 0.4.0, and overwrote an edit |
| [import-on-refilling-archive](bug-import-on-refilling-archive.md) | An import on a refilling archive overwrote later edits |
| [import-overwrites-tablet-item](bug-import-overwrites-tablet-item.md) | An import on a restored archive overwrote the edit of an item that a tablet had created |
| [import-pairs-left-board-with-namesake](bug-import-pairs-left-board-with-namesake.md) | A tablet refused a file with the namesake of a closed board that it had imported |
| [import-refuses-name-of-active-board](bug-import-refuses-name-of-active-board.md) | An import refused the name of an active board that an unstored board also has |
| [import-skips-deleted-moved-task](bug-import-skips-deleted-moved-task.md) | An import did not restore a deleted task that had moved |
| [import-takes-id-of-existing-item](bug-import-takes-id-of-existing-item.md) | An imported row took the id of a task that had been moved to its board |
| [import-creates-row-of-totals](bug-import-creates-row-of-totals.md) | An import created items from rows of totals |
| [import-takes-preamble-as-header](bug-import-takes-preamble-as-header.md) | An import took the line `Sorted by,Item` for the header |
| [import-ignores-board-name-beside-id](bug-import-ignores-board-name-beside-id.md) | An import ignored a board name that differed from that of the row's `board_id` |
| [since-ignores-clock-offset](bug-since-ignores-clock-offset.md) | `history device --since 1h` ignored the node's clock offset |
| [export-of-long-suffixed-id](bug-export-of-long-suffixed-id.md) | An export was refused if a suffix took an id above 256 bytes |
| [import-accepts-other-rounded-notations](bug-import-accepts-other-rounded-notations.md) | An import accepted the rounded ids `1E+17` and `1.23457e+17` |
| [import-drops-lines-below-separator](bug-import-drops-lines-below-separator.md) | An import dropped the lines between `sep=;` and the header without a warning |
| [import-misreads-doubled-byte-order-mark](bug-import-misreads-doubled-byte-order-mark.md) | A second byte order mark hid the first column from an import |
| [interrupted-import-duplicates-board](bug-interrupted-import-duplicates-board.md) | An interrupted import created a board twice |
| [interrupted-replacement-keeps-space](bug-interrupted-replacement-keeps-space.md) | A kill left a mirror's temporary file, whose space a full disk never got back |
| [join-before-name-keeps-board-nameless](bug-join-before-name-keeps-board-nameless.md) | A board that was joined before the archive had its name stayed nameless |
| [join-beyond-hop-limit](bug-join-beyond-hop-limit.md) | A join through more than 16 relays never ended |
| [join-by-name-check-undoes-join](bug-join-by-name-check-undoes-join.md) | The check of a join by name undid correct joins |
| [join-by-name-drops-downloaded-board](bug-join-by-name-drops-downloaded-board.md) | A join by name left the board that it had just downloaded |
| [join-by-name-misses-renamed-namesake](bug-join-by-name-misses-renamed-namesake.md) | A join by name chose a closed board, although its replacement had taken the name |
| [join-from-log-loses-board-name](bug-join-from-log-loses-board-name.md) | A board that was joined from the log had no name |
| [join-leaves-relay-budget-full](bug-join-leaves-relay-budget-full.md) | The entries of a joined board stayed counted as relay data |
| [join-outwaits-stalled-catch-up](bug-join-outwaits-stalled-catch-up.md) | A join waited up to a minute beyond the timeout of a stalled catch-up |
| [join-request-advances-clock](bug-join-request-advances-clock.md) | A join under a fast clock misordered later edits |
| [join-requests-fill-short-windows](bug-join-requests-fill-short-windows.md) | Open join requests filled every short window between two tablets |
| [joiner-keeps-written-off-name](bug-joiner-keeps-written-off-name.md) | A tablet that first heard of a board after a rename keeps that name after its write-off |
| [joiner-lowers-cut-at-partly-refilled-archive](bug-joiner-lowers-cut-at-partly-refilled-archive.md) | A joiner showed a full board as empty at a partly refilled archive |
| [joiner-lowers-cut-to-empty-snapshot](bug-joiner-lowers-cut-to-empty-snapshot.md) | A rebuilt tablet lowered its cut to a rebuilt archive's empty snapshots, and showed full boards as empty |
| [lagging-archive-resets-lost-transfer-count](bug-lagging-archive-resets-lost-transfer-count.md) | A lagging archive made an overtaken state transfer start over in every window |
| [large-write-fails-small-writes](bug-large-write-fails-small-writes.md) | A write that did not fit on the disk failed the small writes of its group |
| [last-change-misses-later-import](bug-last-change-misses-later-import.md) | `last_change` named a move, although a later import had added a field |
| [last-upload-unconfirmed](bug-last-upload-unconfirmed.md) | A complete meeting with an archive could end before the upload was confirmed as archived |
| [late-edit-overwrites-separated-namesake](bug-late-edit-overwrites-separated-namesake.md) | A late edit of a separated task of 0.3.0 overwrote its namesake |
| [late-move-waits-for-expired-value](bug-late-move-waits-for-expired-value.md) | Open: a late move or create that beats an expired delete needs an archive |
| [later-arrival-removes-passing-namesake](bug-later-arrival-removes-passing-namesake.md) | A task of 0.3.0 was lost when its namesake reached a board that it had passed |
| [leader-never-subscribes-later-mate](bug-leader-never-subscribes-later-mate.md) | A leader did not subscribe to the boards of a crew mate that connected after its uplink |
| [leader-over-quota-keeps-claim](bug-leader-over-quota-keeps-claim.md) | A leader over its quota kept its crew from downloading relay data |
| [literal-suffix-hides-item](bug-literal-suffix-hides-item.md) | An item that was created with the text of a suffixed id hid the suffixed item |
| [live-session-forgets-neighbors](bug-live-session-forgets-neighbors.md) | In a live session of many days, a relay forgot the boards of its peer's neighbors |
| [live-tablet-ignores-carried-snapshot](bug-live-tablet-ignores-carried-snapshot.md) | A stale tablet ignored the snapshot that its live crew mate had fetched for it |
| [live-uplink-ignores-quota](bug-live-uplink-ignores-quota.md) | A live uplink carried relay data without bound after its quota |
| [log-uses-up-reserve](bug-log-uses-up-reserve.md) | The write-ahead log took the whole reserve, and every later write was refused |
| [long-clock-error](bug-long-clock-error.md) | A clock error above 12 days can make an earlier edit win (open) |
| [long-integer-is-rounded](bug-long-integer-is-rounded.md) | Open: a long integer that ends in zeros is stored as a double |
| [lost-log-holds-back-later-edits](bug-lost-log-holds-back-later-edits.md) | Open: a tablet that has lost its log shows a transaction that it cannot pass on |
| [lost-move-has-outdated-winner](bug-lost-move-has-outdated-winner.md) | A tablet listed a lost move with an outdated winner |
| [lost-move-has-title-of-namesake](bug-lost-move-has-title-of-namesake.md) | A lost move had the title of another task with its id |
| [lost-move-names-mover-of-namesake](bug-lost-move-names-mover-of-namesake.md) | A lost move's cause was the move of another task with its id |
| [lost-move-of-new-task-has-no-cause](bug-lost-move-of-new-task-has-no-cause.md) | A lost move had no cause if its transaction had also created the task |
| [lost-move-of-suffixed-task-has-no-cause](bug-lost-move-of-suffixed-task-has-no-cause.md) | A lost move had no cause if its task had a suffix |
| [meeting-with-reset-clock-empties-relay](bug-meeting-with-reset-clock-empties-relay.md) | A relay that had a meeting under a reset clock lost its history at the correction |
| [merged-tasks-not-listed-by-every-holder](bug-merged-tasks-not-listed-by-every-holder.md) | Open: not every holder lists `duplicate_id` for two merged tasks of 0.3.0 |
| [move-after-repair-destroys-twin](bug-move-after-repair-destroys-twin.md) | A move to a board that a namesake had left in a conflict destroyed that task |
| [move-before-winning-delete](bug-move-before-winning-delete.md) | A move that led to the winning delete was listed as superseded |
| [move-revives-substitute](bug-move-revives-substitute.md) | A move brought back the substitutes for reissued values |
| [neighbors-taken-as-known](bug-neighbors-taken-as-known.md) | After a restart, a tablet did not tell its peers of its neighbors' boards |
| [new-board-discards-staged-transfer](bug-new-board-discards-staged-transfer.md) | Creating a board discarded a staged state transfer |
| [new-tablet-cannot-join-through-lagging-relay](bug-new-tablet-cannot-join-through-lagging-relay.md) | A new tablet could not join through a relay that was behind the holder |
| [no-coalescing-takes-snapshots-of-mate](bug-no-coalescing-takes-snapshots-of-mate.md) | Open: with `--no-coalescing`, a crew mate's snapshots replace transactions whose ids an archive still has |
| [no-coalescing-waits-four-days](bug-no-coalescing-waits-four-days.md) | With `--no-coalescing`, a tablet took a crew mate's snapshots only after four days |
| [one-pause-makes-an-uplink](bug-one-pause-makes-an-uplink.md) | One pause of a neighbor made a local link an uplink |
| [open-join-hides-crew-edits](bug-open-join-hides-crew-edits.md) | A join that was overtaken twice hid a crew mate's edits |
| [oversized-entry-blocks-relay](bug-oversized-entry-blocks-relay.md) | A transaction above a relay's budget kept out unrelated edits |
| [oversized-item-cannot-be-imported](bug-oversized-item-cannot-be-imported.md) | An export with an item above the size limit cannot be imported |
| [rebase-and-overtaken-join-wait-for-each-other](bug-rebase-and-overtaken-join-wait-for-each-other.md) | A rebase and an overtaken join waited for each other |
| [rebase-omits-gap-of-carried-snapshot](bug-rebase-omits-gap-of-carried-snapshot.md) | A rebase did not ask for the history after a carried snapshot |
| [rebuild-discards-intact-boards](bug-rebuild-discards-intact-boards.md) | A rebuild discarded boards that the running node had intact |
| [rebuild-in-memory-never-frees-damaged-store](bug-rebuild-in-memory-never-frees-damaged-store.md) | A rebuild in memory never freed the damaged store |
| [rebuild-needs-free-space](bug-rebuild-needs-free-space.md) | After damage on a full disk, an archive did not start, and a tablet refused writes |
| [rebuild-without-reserve-deletes-custody](bug-rebuild-without-reserve-deletes-custody.md) | A first fix of rebuilds on a full disk deleted the last copies of entries |
| [rebuilt-tablet-shows-unlisted-loss](bug-rebuilt-tablet-shows-unlisted-loss.md) | A rebuilt tablet waited for a lost transaction that no archive listed |
| [recovered-tablet-refuses-writes](bug-recovered-tablet-refuses-writes.md) | A recovered tablet refused all writes, for days or for good |
| [refill-wastes-every-second-trip](bug-refill-wastes-every-second-trip.md) | Every second round trip of a small courier brought a refilling archive nothing |
| [reissue-not-pinned](bug-reissue-not-pinned.md) | The reissue of an archive's own transaction had only one copy |
| [reissues-share-one-id](bug-reissues-share-one-id.md) | Two reissued transactions could get one id |
| [rejoin-withdraws-unshared-board](bug-rejoin-withdraws-unshared-board.md) | A first fix of joins after a rebuild withdrew a board that the tablet showed |
| [relative-data-directory](bug-relative-data-directory.md) | An embedded node stopped syncing when its app changed the working directory |
| [relay-clock-falsifies-last-contact](bug-relay-clock-falsifies-last-contact.md) | A relay's fast clock made an old report the latest one |
| [relay-data-blocks-pending-salvage](bug-relay-data-blocks-pending-salvage.md) | Relay data kept the causal past of a tablet's edits in its damaged store |
| [relay-data-left-to-finished-leader](bug-relay-data-left-to-finished-leader.md) | A tablet left its relay data to a crew mate whose meeting had ended |
| [relay-evicts-history-of-carried-snapshots](bug-relay-evicts-history-of-carried-snapshots.md) | A relay evicted the history that its carried snapshots needed |
| [relay-withholds-repaired-cut](bug-relay-withholds-repaired-cut.md) | After a catch-up through a relay, a fast clock still misordered the edits of a moved task |
| [repaired-loss-stays-on-mover](bug-repaired-loss-stays-on-mover.md) | A tablet listed a repaired move as lost for good |
| [repairs-wait-for-lost-share](bug-repairs-wait-for-lost-share.md) | Open: after an archive's loss, a share of its repairs stays held back until a write-off |
| [repeated-backup-is-nested](bug-repeated-backup-is-nested.md) | A second backup by the manual went inside the first |
| [repeated-close-is-not-written-back](bug-repeated-close-is-not-written-back.md) | A retried closing of a board undid its reopening |
| [repeated-field-drops-value](bug-repeated-field-drops-value.md) | Of two values for one field, the command line silently used the last |
| [precondition-refuses-padded-double](bug-precondition-refuses-padded-double.md) | A precondition on a large double failed as JavaScript writes it |
| [repeated-field-name-drops-value](bug-repeated-field-name-drops-value.md) | A repeated name in `fields` or `counters` lost one of its values |
| [repeated-if-drops-condition](bug-repeated-if-drops-condition.md) | Of several conditions on one field, the command line sent only the last |
| [repeated-shutdown-overwrites-link-counts](bug-repeated-shutdown-overwrites-link-counts.md) | Releasing a stopped node overwrote a later run's link counts |
| [replacement-cannot-join-without-archive](bug-replacement-cannot-join-without-archive.md) | Without an archive, a destroyed tablet's replacement could not join its board |
| [replica-set-change-drops-gateway-boards](bug-replica-set-change-drops-gateway-boards.md) | Any change of the replica set dropped the boards of a gateway |
| [reset-clock-drives-stamps-ahead](bug-reset-clock-drives-stamps-ahead.md) | A clock that was reset to an earlier year took stamps into the future |
| [reset-clock-empties-gateway](bug-reset-clock-empties-gateway.md) | A reset clock and its correction made a relay drop all that it carried |
| [reset-clocks-misorder-edits](bug-reset-clocks-misorder-edits.md) | Of two edits from clocks before 2027, the earlier won |
| [restart-on-full-disk-forgets-revocation](bug-restart-on-full-disk-forgets-revocation.md) | A node without free space forgot a new revocation when it restarted |
| [restoration-drops-written-back-value](bug-restoration-drops-written-back-value.md) | A task that returned after an expiry had the value of a retry, not of its write-back |
| [restore-compensates-old-draw](bug-restore-compensates-old-draw.md) | A restore compensated a request that 0.4.0 had doubled long before |
| [restored-creator-cannot-rejoin](bug-restored-creator-cannot-rejoin.md) | Without an archive, a restored tablet could not join a board that it had created after its backup |
| [restored-tablet-behind-0-4-gateway](bug-restored-tablet-behind-0-4-gateway.md) | A restored tablet did not regain its own entries through a gateway of 0.4.0 |
| [restored-value-beats-edit](bug-restored-value-beats-edit.md) | A restored value beat the edit that had overwritten it |
| [resumed-transfer-needs-long-window](bug-resumed-transfer-needs-long-window.md) | A resumed state transfer made no progress in short windows |
| [resumed-transfer-stalls-in-5-kb-windows](bug-resumed-transfer-stalls-in-5-kb-windows.md) | A resumed transfer with a large item needed windows of 6 kB |
| [retry-beats-unseen-edits](bug-retry-beats-unseen-edits.md) | K8: a retry stayed if it had overwritten an edit that its device did not show |
| [returned-move-loses-without-conflict](bug-returned-move-loses-without-conflict.md) | Moves that took a task away and back lost without a conflict |
| [returned-move-unlisted-beside-0-4](bug-returned-move-unlisted-beside-0-4.md) | Open: a lost move back to its source is not listed if the winner's author runs 0.4.0 |
| [returned-task-is-lost-to-namesake](bug-returned-task-is-lost-to-namesake.md) | A task of 0.3.0 that had returned to its board was lost to the succession of its namesake |
| [rolled-back-file-system-repeats-index](bug-rolled-back-file-system-repeats-index.md) | Open: after a rollback of the whole file system, `enroll` repeats an index |
| [second-copies-fill-gateway-windows](bug-second-copies-fill-gateway-windows.md) | Further copies of an archive's transactions filled a gateway's satellite windows |
| [second-restore-compensates-twice](bug-second-restore-compensates-twice.md) | Open: after a second restore, a repeated draw can count zero times for a while |
| [second-write-off-doubles-draw](bug-second-write-off-doubles-draw.md) | The reissue of a reissue counted twice |
| [separated-task-survives-late-delete](bug-separated-task-survives-late-delete.md) | A separated task of 0.3.0 came back after its delete |
| [separation-duplicates-task-with-successor](bug-separation-duplicates-task-with-successor.md) | A separated task of 0.3.0 showed twice after a concurrent succession |
| [separation-misdirects-edit](bug-separation-misdirects-edit.md) | A separated task's edit went to the other task |
| [separation-splits-one-task](bug-separation-splits-one-task.md) | An archive split one task of 0.3.0 in two |
| [separations-correct-each-other](bug-separations-correct-each-other.md) | Two kinds of separation could correct one task's values without end |
| [session-limit-exceeded](bug-session-limit-exceeded.md) | Parallel handshakes exceeded the session limit |
| [simulated-relays-leave-devices-behind](bug-simulated-relays-leave-devices-behind.md) | Two simulations without direct meetings ended with undelivered transactions |
| [since-reads-date-as-seconds](bug-since-reads-date-as-seconds.md) | `--since 20990108` was read as Unix seconds |
| [small-leader-blocks-relay-data](bug-small-leader-blocks-relay-data.md) | A leader with a small relay budget kept its crew mates from relaying |
| [slow-disk-makes-link-uplink](bug-slow-disk-makes-link-uplink.md) | A slow disk made a fast link an uplink |
| [later-snapshot-blocks-older-holder](bug-later-snapshot-blocks-older-holder.md) | A later snapshot of one board kept out a relay's complete, older set |
| [small-meetings-never-measure-uplink](bug-small-meetings-never-measure-uplink.md) | Small meetings never measure an undeclared uplink |
| [small-relays-delay-delivery](bug-small-relays-delay-delivery.md) | Behind a relay with room for one board, a delivery could take more than 40 round trips |
| [stale-gateway-keeps-out-later-snapshots](bug-stale-gateway-keeps-out-later-snapshots.md) | The boards of a stale gateway kept later snapshots out for good |
| [stale-holder-restarts-join](bug-stale-holder-restarts-join.md) | A stale holder made a join in short windows start again without end |
| [stale-holder-withholds-board-from-relay](bug-stale-holder-withholds-board-from-relay.md) | A stale tablet cannot join an equally stale holder's board through a fresh relay |
| [mixed-snapshot-is-never-replaced](bug-mixed-snapshot-is-never-replaced.md) | A relay never replaced a snapshot with pieces from both sides of a gap |
| [no-start-without-free-inodes](bug-no-start-without-free-inodes.md) | A node did not start without a free inode |
| [null-filter-matches-count](bug-null-filter-matches-count.md) | `null` in a filter matched a supply that has that count |
| [rebuilt-archive-dates-older-state](bug-rebuilt-archive-dates-older-state.md) | A rebuilt archive dated its emptied boards as current |
| [rebuilt-relay-cannot-join](bug-rebuilt-relay-cannot-join.md) | A rebuilt relay joined no board, and its commits were held back |
| [live-uplink-ignores-new-demand](bug-live-uplink-ignores-new-demand.md) | A live uplink did not download what distant tablets had begun to need |
| [live-tablet-delays-snapshot-request](bug-live-tablet-delays-snapshot-request.md) | Open: a tablet in a chain of live sessions asks for snapshots late |
| [second-restore-confirms-holder](bug-second-restore-confirms-holder.md) | Open: after two restores, a holder is listed as showing a transaction that it lacks |
| [slow-clock-dates-download](bug-slow-clock-dates-download.md) | A relay with a slow clock dropped its latest download when the clock was corrected |
| [heads-before-write-off-skip-edit](bug-heads-before-write-off-skip-edit.md) | A crew mate that had not heard of a write-off sent half of a transaction |
| [stale-relay-withholds-shared-board](bug-stale-relay-withholds-shared-board.md) | A stale relay served its own outdated copy of a board instead of the later snapshot that it carried |
| [downloaded-names-lack-stamps](bug-downloaded-names-lack-stamps.md) | A downloaded name lost to an earlier rename |
| [memory-archive-serves-no-editor](bug-memory-archive-serves-no-editor.md) | An archive without disk space served no tablet that had an edit |
| [own-writes-reset-lag](bug-own-writes-reset-lag.md) | A tablet that kept writing never noticed that it stayed behind |
| [rebuilt-archive-dates-tablet](bug-rebuilt-archive-dates-tablet.md) | A rebuilt archive dated a stale tablet as current |
| [restart-keeps-board-mirror-growth](bug-restart-keeps-board-mirror-growth.md) | After a restart on a full disk, the board mirror kept the reserve's space |
| [second-rebuild-shows-empty-boards](bug-second-rebuild-shows-empty-boards.md) | A second rebuild showed an archive's lost boards as empty |
| [second-start-without-inodes](bug-second-start-without-inodes.md) | Without free inodes, a node started only once |
| [stale-crew-stalls-in-short-windows](bug-stale-crew-stalls-in-short-windows.md) | A stale crew that gave relays its boards stalled in interrupted meetings |
| [stale-tablet-stalls-beside-current-mate](bug-stale-tablet-stalls-beside-current-mate.md) | A stale tablet beside a current crew mate stayed stale in interrupted meetings |
| [stale-mate-restarts-carried-snapshot](bug-stale-mate-restarts-carried-snapshot.md) | A stale crew mate made a relay's snapshot start again in every window |
| [stale-pieces-restart-snapshots](bug-stale-pieces-restart-snapshots.md) | Stale tablets made a gateway's snapshots start again in every window |
| [substitute-beats-late-edit](bug-substitute-beats-late-edit.md) | The substitute for a written-off value beat an edit that arrived later |
| [substitute-outlasts-original](bug-substitute-outlasts-original.md) | After several write-offs, an earlier value stayed although the later one had returned |
| [substitute-waits-for-other-write-off](bug-substitute-waits-for-other-write-off.md) | Open: a task that needs a written-off value is pending while the archive misses any transaction |
| [succession-destroys-twin](bug-succession-destroys-twin.md) | A tablet took a second task of 0.3.0 for a concurrent move of the first |
| [successor-deletes-merged-namesake](bug-successor-deletes-merged-namesake.md) | The successor of a task of 0.3.0 deleted its merged namesake |
| [successor-duplicate-without-archive](bug-successor-duplicate-without-archive.md) | Without an archive, a task of 0.3.0 still stayed on two boards |
| [tablet-depends-on-lost-relay-data](bug-tablet-depends-on-lost-relay-data.md) | A rebuilt tablet depended on a transaction that it had only relayed |
| [transfer-lists-false-lost-move](bug-transfer-lists-false-lost-move.md) | A state transfer listed a move as lost although the task had only moved on |
| [transfer-resumed-at-0-4-stays-verified](bug-transfer-resumed-at-0-4-stays-verified.md) | A state transfer that continued at a device of 0.4.0 left its boards verified |
| [transfer-skips-reissue](bug-transfer-skips-reissue.md) | A state transfer across a written-off id made a tablet skip its reissue |
| [truncated-mirror-reverts-replica-set](bug-truncated-mirror-reverts-replica-set.md) | A first fix of the mirror took its truncation for lost commits |
| [two-archives-replace-task-with-namesake](bug-two-archives-replace-task-with-namesake.md) | A separation by a second archive gave a task of 0.3.0 the values of its namesake |
| [unverified-rebase-drops-items](bug-unverified-rebase-drops-items.md) | A rebase on a truncated snapshot removed items that the tablet had shown |
| [upgrade-keeps-damaged-boards](bug-upgrade-keeps-damaged-boards.md) | Boards that release 0.4.0 had damaged would have stayed wrong after an upgrade |
| [upgrade-keeps-different-lost-moves](bug-upgrade-keeps-different-lost-moves.md) | Open: lists of lost moves that differed under 0.4.0 still differ after the upgrade |
| [upgrade-never-heals-behind-courier](bug-upgrade-never-heals-behind-courier.md) | A damaged board was never replaced if its tablet met only a courier |
| [upgrade-reopens-accepted-conflict](bug-upgrade-reopens-accepted-conflict.md) | An overdraw that was accepted under 0.4.0 with a slow clock was listed once more |
| [upgrade-splits-conflict-lists](bug-upgrade-splits-conflict-lists.md) | After an upgrade, tablets no longer listed a conflict that the archive did |
| [verification-discards-carried-snapshot](bug-verification-discards-carried-snapshot.md) | A relay discarded the snapshot that a joiner waited for |
| [watch-prints-outdated-name](bug-watch-prints-outdated-name.md) | `watch` printed a board's earlier name |
| [write-back-after-fast-clock](bug-write-back-after-fast-clock.md) | After a write from a fast clock, a write-back beat a later move and edit |
| [write-back-deletes-live-item](bug-write-back-deletes-live-item.md) | An archive's write-back deleted a live item, and many retries slowed the archive |
| [write-back-duplicates-task](bug-write-back-duplicates-task.md) | The write-back of a retried delete duplicated a task, or undid a later delete |
| [write-back-loses-edits](bug-write-back-loses-edits.md) | A write-back undid a request, or beat a later edit |
| [write-back-ties-with-later-edit](bug-write-back-ties-with-later-edit.md) | A write-back tied with the edit that followed its retry |
| [write-back-undoes-half-of-retry](bug-write-back-undoes-half-of-retry.md) | A write-back undid the fields of a retry and kept its move |
| [write-off-deletes-pending-salvage](bug-write-off-deletes-pending-salvage.md) | A write-off deleted a damaged store with the last copy of the written-off entry |
| [write-off-drops-last-snapshot](bug-write-off-drops-last-snapshot.md) | Without an archive, a write-off could drop the last snapshot of a board |
| [write-off-drops-only-snapshot](bug-write-off-drops-only-snapshot.md) | A write-off dropped a board's only snapshot |
| [write-off-duplicates-task-with-twin](bug-write-off-duplicates-task-with-twin.md) | Open: a write-off leaves a task of 0.3.0 on two boards if it has a twin |
| [write-off-duplicates-upgraded-task](bug-write-off-duplicates-upgraded-task.md) | The write-off of a move left a task of 0.3.0 on two boards |
| [write-off-hides-future-stamp](bug-write-off-hides-future-stamp.md) | An edit lost to a reissued edit that it followed |
| [write-off-leaves-no-snapshot-source](bug-write-off-leaves-no-snapshot-source.md) | Without an archive, a write-off could leave no source of snapshots |
| [write-off-stalls-0-4-device](bug-write-off-stalls-0-4-device.md) | After two write-offs on an upgraded archive, a device of 0.4.0 repaired without end |
| [write-off-starts-endless-repairs](bug-write-off-starts-endless-repairs.md) | After a second write-off, an archive repaired one task without end |
| [write-off-without-archive-hides-edits](bug-write-off-without-archive-hides-edits.md) | Without an archive, edits that followed a written-off create or move stayed hidden |
| [rebuild-hides-next-write](bug-rebuild-hides-next-write.md) | The first write after a rebuild was acknowledged but not shown |
| [memory-tablet-cannot-restart](bug-memory-tablet-cannot-restart.md) | A tablet without a database did not start on a full disk |
| [restored-archive-dates-empty-board](bug-restored-archive-dates-empty-board.md) | A restored and then rebuilt archive dated an empty board as current |
| [loss-marker-outlives-refill](bug-loss-marker-outlives-refill.md) | After one loss of entries, each rebuild of an archive forgot empty boards |
| [unreadable-mirror-is-kept](bug-unreadable-mirror-is-kept.md) | A mostly unreadable mirror was never replaced |
| [rebuild-reports-archived-board-as-unshared](bug-rebuild-reports-archived-board-as-unshared.md) | After a rebuild, status counted an archived board as known to no peer |
| [sparse-restore-has-no-reserve](bug-sparse-restore-has-no-reserve.md) | A tablet that was restored from a sparse copy had no disk reserve |
| [large-damaged-archive-cannot-start](bug-large-damaged-archive-cannot-start.md) | A damaged archive above 1 GiB did not start without room for a second store |
| [damage-erases-link-counts](bug-damage-erases-link-counts.md) | Damage in `links/` erased the day's counts, so relaying exceeded the uplink quota |
| [retried-swap-stays](bug-retried-swap-stays.md) | Retried moves that exchanged two tasks with one id stayed |
| [backup-before-fast-write-keeps-retry](bug-backup-before-fast-write-keeps-retry.md) | A retry stayed if the backup predated a fast clock's write |
| [write-back-is-never-corrected](bug-write-back-is-never-corrected.md) | A late concurrent edit kept an archive from correcting its write-back |
| [reissued-move-deletes-twin](bug-reissued-move-deletes-twin.md) | After a reissued move, a delete destroyed the twin of a task of 0.3.0 |
| [write-off-doubles-namesake](bug-write-off-doubles-namesake.md) | Open: a write-off doubles a task of 0.3.0 on the board of a namesake |
| [write-off-lists-sequential-moves](bug-write-off-lists-sequential-moves.md) | Open: after a write-off, sequential moves of a task are listed as lost |
| [old-repair-unlinks-deleted-edit](bug-old-repair-unlinks-deleted-edit.md) | Open: beside an archive of 0.4.0, a task whose move beats a delete lacks an edit |
| [tablets-lose-successor-of-namesake](bug-tablets-lose-successor-of-namesake.md) | Open: without an archive, concurrent moves hide one of two tasks of 0.3.0 with one id |
| [two-relays-withhold-shared-boards](bug-two-relays-withhold-shared-boards.md) | Two stale relays each withheld a part of the boards |
| [large-reissue-blocks-joins](bug-large-reissue-blocks-joins.md) | A tablet with thousands of reissued transactions served no join |
| [blocked-joins-keep-tablet-stale](bug-blocked-joins-keep-tablet-stale.md) | Blocked joins kept a tablet from noticing that it was stale |
| [blocked-join-fills-small-gateway](bug-blocked-join-fills-small-gateway.md) | Open: the board of a blocked join fills a small gateway |
| [written-off-labels-remain](bug-written-off-labels-remain.md) | Open: a written-off name or closing can outlast meetings with an archive |
| [names-of-unknown-age](bug-names-of-unknown-age.md) | A board name without a stamp was never corrected |
| [restored-archive-takes-written-off-name](bug-restored-archive-takes-written-off-name.md) | A restored archive kept the name of a written-off rename |
| [joining-mate-stalls-behind-small-relays](bug-joining-mate-stalls-behind-small-relays.md) | A stale tablet with an open join stalled behind small relays |
| [upgrade-audit-shows-task-twice](bug-upgrade-audit-shows-task-twice.md) | An old repair's mark left a task on two boards of an archive |
| [follower-never-takes-over](bug-follower-never-takes-over.md) | A follower did not take over the relay data of a leader that had gone |
| [follower-delegates-to-unreachable-leader](bug-follower-delegates-to-unreachable-leader.md) | A follower left its relay data to a mate that did not relay for it |
| [follower-delegates-across-archives](bug-follower-delegates-across-archives.md) | A follower left its relay data to a mate whose archive was cut off |
| [live-relay-withholds-refill](bug-live-relay-withholds-refill.md) | A live relay did not upload an entry that its archive had lost |
| [live-relay-drops-excess-joins](bug-live-relay-drops-excess-joins.md) | A relay never learned a join request again that it had had no room for |
| [live-peer-gets-no-second-copy](bug-live-peer-gets-no-second-copy.md) | A peer in one long live session was never offered a second copy |
| [reset-clock-counts-as-import](bug-reset-clock-counts-as-import.md) | A write from a clock that was reset to 1970 counted as an import |
| [follower-waits-for-silent-uplink](bug-follower-waits-for-silent-uplink.md) | A follower left its relay data to a served leader whose uplink was silent |
| [mirror-outage-loses-commits](bug-mirror-outage-loses-commits.md) | A recovery took a short, unreadable mirror as empty |
| [restart-freezes-board-mirror](bug-restart-freezes-board-mirror.md) | After a failed rewrite, the board mirror got no updates |
| [catch-up-revokes-join-release](bug-catch-up-revokes-join-release.md) | A join that a crew mate had served could still wait for a slow catch-up |
| [ci-overloads-link-cases](bug-ci-overloads-link-cases.md) | CI measured link bytes while its builds overloaded the machine |
| [retry-cancels-draw-on-upgraded-supply](bug-retry-cancels-draw-on-upgraded-supply.md) | A compensation cancelled the draw on a supply that 0.3.0 had replaced twice |
| [first-commit-counts-as-retry](bug-first-commit-counts-as-retry.md) | Open: a first commit or an own create can count as a retry |
| [import-rules-match-valid-rows](bug-import-rules-match-valid-rows.md) | Three new rules of the import matched valid rows |
| [import-misses-subtotals-and-filters](bug-import-misses-subtotals-and-filters.md) | Open: an import misses some subtotals and filter lines |
| [later-snapshot-in-relay-blocks-holder](bug-later-snapshot-in-relay-blocks-holder.md) | Open: a later snapshot in a relay keeps a partitioned tablet stale |
| [skewed-clock-keeps-crew-stale](bug-skewed-clock-keeps-crew-stale.md) | Open: a crew with fast clocks stays stale behind small relays |
