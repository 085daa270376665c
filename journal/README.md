# Journal

Figures and names are those of each entry's time.
The [manual](../README.md#documentation) describes the present.
`journal/generate_index.py` writes this page.

## Decisions

One entry per design decision: the problem, the options with their numbers, and what failed.
**Superseded** marks a design that the code no longer has.

| entry | decision |
|---|---|
| [aged-boards](decisions/aged-boards.md) | Returning tasks, heads and gateways after 120 days of history. |
| [alert-order-and-positions](decisions/alert-order-and-positions.md) | A future date passes only to the boards that it comes from. A relay names the alerts that it withholds, and a join renumbers those that it had withheld. |
| [alerts](decisions/alerts.md) | Alerts are a log of their own, which each device follows by one position per peer and tier. A meeting without news costs under 30 bytes and no round trip. |
| [ambiguous-input](decisions/ambiguous-input.md) | An import refuses a file with two readings, and the API an integer that it cannot store exactly. |
| [api-connections](decisions/api-connections.md) | Half-closed clients, JSON memory and exact numbers. |
| [archive-capacity](decisions/archive-capacity.md) | One transfer for a crew, and the order of work, for 2,000 catch-ups at once. |
| [archive-planning](decisions/archive-planning.md) | Recent history in memory, for 500 catch-ups at once. |
| [archive-queue](decisions/archive-queue.md) | A waiting tablet asks every archive, one archive gives it a head start by its boards' traffic, and the first header wins. |
| [archive-writer](decisions/archive-writer.md) | What was taken off the writer thread, what a refill still costs, and why an idle node wakes. |
| [assignments](decisions/assignments.md) | An assignment is a property of a crew's board, so it needs no new message. A tablet's follower makes its replica set match, and a sync that brings a change runs a second session. |
| [attachment-generations](decisions/attachment-generations.md) | Archives have generations that void earlier confirmations, and they also request the references that they lack. |
| [attachments](decisions/attachments.md) | A field holds a hash, and the bytes travel encrypted under it, by offers and requests after all streams. A meeting without any has no further byte or round trip. |
| [audit-campaigns](decisions/audit-campaigns.md) | The audit's campaigns and cases |
| [barriers](decisions/barriers.md) | An archive names concurrent entries once, in an entry without slices. Later commits name only that entry. **It was undone,** because a refill then needs each barrier's one other holder. It is in b8de7e53. |
| [baseline](decisions/baseline.md) | Commit `99d2743`, against which later versions are measured. |
| [batched-repairs](decisions/batched-repairs.md) | An archive builds each task's repair once and on several threads, applies all in one step, and merges a long upload in parts. |
| [benchmark-methods](decisions/benchmark-methods.md) | How the benchmarks prepare a season and Yrs |
| [benchmark-workload](decisions/benchmark-workload.md) | Preparing an archive without playing the fleet. |
| [board-labels](decisions/board-labels.md) | Labels that keep their dots, and joins that say whether to keep a closed board. |
| [board-properties](decisions/board-properties.md) | Renaming and closing boards, and accepting conflicts. |
| [board-replacement](decisions/board-replacement.md) | One mechanism for write-offs, void copies, provisional ids, unverified boards and stale tablets. |
| [bundles](decisions/bundles.md) | A bundle is one frozen view of its source, and delivers only what a session with that view could. So it is safe on any device at any time, for 2.4 to 2.6 times a local meeting's bytes until current. |
| [burst-memory](decisions/burst-memory.md) | Who holds an archive's 3.2 GB in a burst, and where its CPU time goes. Local changes removed about 0.4 GB and an estimated 5% of that time. Both targets are still missed. |
| [burst-repairs](decisions/burst-repairs.md) | Each response ends at one of the archive's views, a second archive or the waiting tablets store the repairs, and archives replicate whole views. |
| [catch-up-bytes](decisions/catch-up-bytes.md) | A lexicon, references to the upload and larger limits save 4 to 17% of the slowest tablets' bytes, and 59% for a very heavy writer. `reference` and `open` still miss their targets, and the largest columns are at their entropy. |
| [catch-up-codec](decisions/catch-up-codec.md) | The range coder, the dictionary, and what each model gains. The snapshot codec **superseded** by state-transfer. |
| [catch-up-cpu](decisions/catch-up-cpu.md) | Recent history indexed by board, 16 planners, and cheaper coalescing and sets: 8 times faster among 40,000 writers, and 8 to 19% among 4,000. |
| [catch-up-floor](decisions/catch-up-floor.md) | How far a lossless catch-up can shrink. **Superseded** by state-transfer-codec. |
| [catch-up-memory](decisions/catch-up-memory.md) | A plan reserves its entries' length before it reads them. What does not fit is sent as steps that read the log in batches. |
| [changed-tests-0.7](decisions/changed-tests-0.7.md) | One limit had been raised, and is restored. One test had lost its subject. Of 74 mutants, eight passed the tests near their code. Seven of those now fail a test. |
| [changed-tests-0.8-attachments](decisions/changed-tests-0.8-attachments.md) | Four existing tests changed, and none lost an assertion. |
| [changed-tests-0.8-deltas](decisions/changed-tests-0.8-deltas.md) | One selection of the repair model, and the simulator's dictionary fault. No assertion or limit of an existing test changed. |
| [changed-tests-0.8-format](decisions/changed-tests-0.8-format.md) | Tests changed with the freeze of format 7 |
| [changed-tests-0.8-lead](decisions/changed-tests-0.8-lead.md) | Three tests of deleted mechanisms are gone, one limit is restored, and one model check allows a repair to pass an id on. |
| [changed-tests-0.8-leaks](decisions/changed-tests-0.8-leaks.md) | Tests that changed with the fixes of restricted boards in 0.8 |
| [changed-tests-0.8-relay](decisions/changed-tests-0.8-relay.md) | One set-up, and one case made stricter. No assertion changed. |
| [changed-tests-0.8-repairs](decisions/changed-tests-0.8-repairs.md) | Changed tests of 0.8: derived repairs |
| [changed-tests-0.8-seeds](decisions/changed-tests-0.8-seeds.md) | Changed checks of 0.8: the simulator's checker |
| [checker-rules](decisions/checker-rules.md) | The checker's rules |
| [clocks](decisions/clocks.md) | A wrong clock does not shift the fleet's times, and a stamp is a list of times. |
| [coalesced-catch-up](decisions/coalesced-catch-up.md) | Coalesced steps, beside snapshots. **Superseded** by state-transfer. |
| [coalesced-resumption](decisions/coalesced-resumption.md) | Resuming a coalesced step from stored bytes. **Superseded** by state-transfer. |
| [code-review](decisions/code-review.md) | A review of the code before 0.3.0. |
| [codec-cpu](decisions/codec-cpu.md) | The codec's CPU time. |
| [combined-triggers](decisions/combined-triggers.md) | One model for all merge rules |
| [command-line](decisions/command-line.md) | The allocator, repeated imports and reading CSV. |
| [commit-latency](decisions/commit-latency.md) | Short units of background work. |
| [compressed-slots](decisions/compressed-slots.md) | Boards load as zstd chunks, and a start reads no slot. Paging from disk is designed, and not built. |
| [concurrent-key-rotations](decisions/concurrent-key-rotations.md) | Each rotation has a random id and its own key, and members seal under the combination of all latest keys. So two withdrawals that do not know of each other both hold. |
| [continuous-integration](decisions/continuous-integration.md) | Skips, mutants and parallel stages. |
| [contradictions-0.4](decisions/contradictions-0.4.md) | Contradictions in the documents of 0.4.0 |
| [coverage-and-steps](decisions/coverage-and-steps.md) | Record what is covered instead of gaps, so that a step resumes from any peer. |
| [crew-download](decisions/crew-download.md) | A crew's leader, on a link chosen by round trip. **Superseded** by session-streams and link-class. |
| [delivery-check](decisions/delivery-check.md) | Which transactions must be delivered. Extended by round-trip-check. |
| [delivery-limits](decisions/delivery-limits.md) | Three open stalls cannot be fixed without breaking another promise, and are now stated limits. The argument for a fourth does not cover its test. |
| [delta-codec](decisions/delta-codec.md) | Deltas keep whole slots and code them at assembly. They take 1 to 3% fewer bytes than transfers, 15% fewer in a burst, and a fifth of their CPU there. The targets of 10% and 120 ms are missed. |
| [deltas](decisions/deltas.md) | Behind `--epochs`, a tablet catches up and joins by epoch deltas. They take 0.7.0's bytes and half of its archive CPU in a burst of 32. What must precede the default is at the end. |
| [derived-repairs](decisions/derived-repairs.md) | A tablet shows a repair without an entry, and writes one only when another device needs it. With 200 holders a fleet writes 1,273 repair entries, not 8,300. Repairs by gateways saved a further third, but broke a guarantee, and were undone. |
| [device-indexes](decisions/device-indexes.md) | Device indexes after a rollback |
| [device-reports](decisions/device-reports.md) | What an archive knows about each device. The arrival rows **superseded** by headquarters-timings. |
| [discovery](decisions/discovery.md) | Whom to dial in a camp. |
| [disk-faults](decisions/disk-faults.md) | Failed reads, failed syncs and quotas. |
| [epochs](decisions/epochs.md) | Archives keep slot versions at a hash chain of archived cuts, and follow the longest chain. There are no batches, and no record is trusted. |
| [fallback](decisions/fallback.md) | A tablet without progress publishes its need, one source answers with a bundle, and relays carry that unread and in parts. It ends the stalls that came from ranking snapshots and from small relays. |
| [feature-timings](decisions/feature-timings.md) | Times and bytes of small and large inputs, from development builds before release 0.7.0. |
| [fleet-runs-0.6](decisions/fleet-runs-0.6.md) | The largest fleet on one machine, and 4,000 tablets at their real traffic with faults. |
| [fleet-runs](decisions/fleet-runs.md) | Scenarios on real processes, and what they found. |
| [forwarding-records](decisions/forwarding-records.md) | Compress the paths of departed tasks, but omit and hash nothing. |
| [freezing-format-7](decisions/freezing-format-7.md) | Frozen copies of the stored types convert into the present ones, so a change that affects an upgrade no longer compiles. |
| [gateway-cpu](decisions/gateway-cpu.md) | Why a gateway's sessions took a minute in a large camp. |
| [gateways](decisions/gateways.md) | Serving crews that never meet an archive. |
| [generated-ids](decisions/generated-ids.md) | A node generates numbered item ids, and the console uses them. They save 20% of an `uneven` catch-up. Clients that keep UUIDs gain nothing. |
| [headquarters-timings](decisions/headquarters-timings.md) | Timing headquarters' features at full size, arrival rows by device, and the reports' share of bytes. |
| [history-checker](decisions/history-checker.md) | Happens-before from what clients saw. |
| [history-index](decisions/history-index.md) | An archive's index from items to transactions. |
| [hold-back-memory](decisions/hold-back-memory.md) | Memory for held-back entries follows the writers. |
| [hold-back](decisions/hold-back.md) | The sender withholds a backlog that the receiver could only hold back. |
| [holders](decisions/holders.md) | A holder is confirmed only by its own report: by its last own entry, or by an age from a run that the archive's store continues. |
| [http](decisions/http.md) | Streamed reads, errors, OpenAPI and idle connections. |
| [import-layer](decisions/import-layer.md) | Reads hide an import behind an earlier create. |
| [independent-reading-0.7](decisions/independent-reading-0.7.md) | Three arguments hold, each under a named promise. The others do not cover their cases, which stay open bugs. One case had been overwritten, and is restored. |
| [independent-test-0.8-leaks-and-attachments](decisions/independent-test-0.8-leaks-and-attachments.md) | Real nodes showed one leak, one new loss, six gaps in the safety of attachments and an export that overwrote any file. Offers held. The checker's corrections hide no engine fault that I could find. |
| [independent-test-0.8-repairs-and-relays](decisions/independent-test-0.8-repairs-and-relays.md) | Six finds on real nodes. Five are fixed, and the allowance can still be exceeded. No run lost an acknowledged transaction, showed part of one, or broke the order of transactions. |
| [item-check](decisions/item-check.md) | Checking a task in every read during a conflict. |
| [items-and-repair](decisions/items-and-repair.md) | Slots, counters, and the repair of concurrent moves. Incarnations and hidden values **superseded** by move-rules. |
| [landing-0.7-limits](decisions/landing-0.7-limits.md) | Twenty of 33 open cases pass. Independent tests of the fixes undid two of them: derived board ids, and barriers. |
| [landing-0.7-speed](decisions/landing-0.7-speed.md) | The failures of CI and their causes, what the independent tests found, and what was undone. |
| [landing-0.7](decisions/landing-0.7.md) | Each group of fixes had an independent test on real nodes before it landed. Eleven faults came from the fixes themselves, and two fixes were undone. |
| [landing-0.8](decisions/landing-0.8.md) | What is on, what is off, what the checks found, and what comes next. The main job was not measured at full size. |
| [larger-fleets](decisions/larger-fleets.md) | Bytes per transaction with 40,000 tablets. |
| [lexicon](decisions/lexicon.md) | An archive counts the fleet's words, and devices keep that lexicon for their text models. It saves 5% of an `uneven` catch-up and 1% on `reference`, and costs up to 446 kB once. |
| [limits-0.7](decisions/limits-0.7.md) | A status, a catch-up and a relay stay within their bounds at three to ten times the sizes at which 0.6.0 failed. Reads of an item with a million changes do not. |
| [link-class](decisions/link-class.md) | Declared and measured links. |
| [link-scheduler](decisions/link-scheduler.md) | One scheduler for each direction of a link |
| [live-queries](decisions/live-queries.md) | A query's updates are differences between two views, found by skipping shared chunks, with one dispatcher for all followers. |
| [local-history](decisions/local-history.md) | **Superseded.** In a large fleet, a tablet takes archived entries outside its neighborhood only from other tablets, and only recent ones. |
| [log-mirror](decisions/log-mirror.md) | An archive appends its entries to segments outside the database: before a client's commit, or in idle time once 16,384 are missing. |
| [long-dependency-lists](decisions/long-dependency-lists.md) | A list of eight or more dependencies is coded as its difference from the previous one of the stream. |
| [long-stamps](decisions/long-stamps.md) | A stamp that exceeds its 128 bits keeps its earlier elements in a table of the process, so four wrong clocks no longer misorder edits. |
| [lossy-links](decisions/lossy-links.md) | Congestion control, and the window of relay data. |
| [main-job-full-size](decisions/main-job-full-size.md) | 2,000 of 4,000 `uneven` tablets return at once to two archives. The p99 fell from 252 and 198 s to 156 and 181 s, against a limit of 74 s. The archives' planners are the bottleneck. |
| [membership-requires-keys](decisions/membership-requires-keys.md) | A device is a member only if its keys lead to the first key and to that of each complete rotation. An incomplete rotation does not count, so a cut meeting takes no board from a member. |
| [metered-delivery](decisions/metered-delivery.md) | What crosses a metered link. |
| [mirror](decisions/mirror.md) | A second copy of a device's own entries. |
| [move-rules](decisions/move-rules.md) | Forwarding addresses, births, immediate repair and expiry. |
| [neighborhood-completion](decisions/neighborhood-completion.md) | An archive adds the boards that let a relay serve crews that it has not heard of. |
| [neighborhoods](decisions/neighborhoods.md) | Which boards a tablet carries for others. Link boards by IP address and the stages **superseded** by gateways and session-streams. |
| [net-differences](decisions/net-differences.md) | Send each slot's net change. Its codec **superseded** by state-transfer-codec, and the values of hidden slots by move-rules. |
| [node-scheduling](decisions/node-scheduling.md) | One writer thread, and a pool for sessions. |
| [notice-exchange](decisions/notice-exchange.md) | Peers compare ranges of keys in turns of limited length, and send each missing notice as soon as the lower keys are settled. The notices of other boards follow a tablet's own edits. |
| [operations](decisions/operations.md) | A backup reads the data directory through a SQLite snapshot, outside the API. A delegate is an intermediate certificate with a range of indexes, which one notice revokes. |
| [power-loss-migration-0.7](decisions/power-loss-migration-0.7.md) | Real power losses in the first start after 0.6.0, and in the writes that follow it. |
| [pre-0.7-results](decisions/pre-0.7-results.md) | The figures that the manual published until 0.7.0, for 0.5.0 and for a development build without that release's fixes. |
| [promise-audit](decisions/promise-audit.md) | The independent audit, and what it found. |
| [promises-0.7](decisions/promises-0.7.md) | The manual's promises for attachments, restricted boards, assignments, generated ids, backups, bundles and enrollment, with the ids that the cases use. |
| [push-offers](decisions/push-offers.md) | In a crew, only an entry's source pushes it. The others offer it, and push on request. |
| [reading-format-6](decisions/reading-format-6.md) | The present types read format 6, and a thread-local flag tells them which fields it lacks. |
| [real-machines-0.4](decisions/real-machines-0.4.md) | Runs of 0.4.0 over lossy links and under faults, and the link measurement that they corrected. |
| [recorded-facts](decisions/recorded-facts.md) | Recorded facts: lost moves, suffixes, increases and runs |
| [recovery-limits](decisions/recovery-limits.md) | Which values got a second copy, and the attempts at an archive's received entries and at a tablet that has lost two files. |
| [redial](decisions/redial.md) | A silent uplink's session moves to a new connection with its byte stream, and others take over only after a probe. |
| [relay-budget](decisions/relay-budget.md) | What gives way when a relay is full. |
| [relay-demands](decisions/relay-demands.md) | A tablet of a large fleet carries whole demands, the nearest first, within 16 MiB a day. |
| [relay-throughput](decisions/relay-throughput.md) | Bulk frames on fast links. |
| [relayed-requests](decisions/relayed-requests.md) | Six open stalls ended by corrections of existing rules, without the fallback. Eight remain, each with the reason why no small rule ends it. |
| [release-0.2](decisions/release-0.2.md) | Release 0.2 against 0.1 |
| [release-0.3-results](decisions/release-0.3-results.md) | Every figure that the manual of 0.3.0 published. |
| [release-0.3](decisions/release-0.3.md) | Release 0.3 against 0.2 |
| [release-0.4](decisions/release-0.4.md) | Release 0.4 against 0.3 |
| [release-0.5-results](decisions/release-0.5-results.md) | Every figure that the manuals of 0.4.0 and 0.5.0 published. |
| [release-0.6-results](decisions/release-0.6-results.md) | Every run of 0.6.0 against 0.5.0 and the baseline, with the choices of method and what was left out. |
| [release-0.6](decisions/release-0.6.md) | New simulator seeds, repeated runs of the checks on real nodes, and the installation outside the checkout. |
| [release-0.7-results](decisions/release-0.7-results.md) | Every run of 0.7.0 against 0.6.0 and the baseline, with the choices of method and what was left out. |
| [release-0.7](decisions/release-0.7.md) | The last independent tests, the fixes that they undid, the long checks, and the count of the bugs since 0.6.0. |
| [repair-backoff](decisions/repair-backoff.md) | A random wait before a tablet's repair gave a third of the repairs in simulations, but tasks were pending up to twice as long. **It was undone,** and is in bd347276. |
| [repair-codec](decisions/repair-codec.md) | A repair is coded against its task's earlier keys and field versions. That saves 8 to 31% of the heaviest uploads' repairs, and 0.1 to 1.5% of their catch-up. |
| [repair-custody](decisions/repair-custody.md) | An archive sends its repairs first, and divides a backlog among sessions. The deferral of repairs is **superseded** by burst-repairs. |
| [repeated-requests](decisions/repeated-requests.md) | Repeated requests: exclude the duplicate |
| [replaced-lineages](decisions/replaced-lineages.md) | A lineage continues through a reboot, and a restored directory tells the fleet which lineages it has replaced. |
| [request-identity](decisions/request-identity.md) | Entries and alerts carry 110 bits of a `request_id`, for 7.75 more bytes each. Deriving a board's id from its request was withdrawn. |
| [restart-cost](decisions/restart-cost.md) | A cut named by each device's count, and the floor for restarts. Registers **superseded** by set-tables, memory by writer-table. |
| [restored-tests](decisions/restored-tests.md) | Each weakened case was run with its original defect put back. Two passed with it, and now fail. One open bug had been hidden. |
| [restricted-board-marker](decisions/restricted-board-marker.md) | The top 16 bits of a restricted board's counter are fixed. A board without that marker is ordinary, and one with it is withheld until its name or a value has arrived. |
| [restricted-boards](decisions/restricted-boards.md) | Values are sealed as text at the node's API, and reads go through one presented view with decrypted copies. Keys regress from the authority's, so a grant is one key and nothing further is stored. |
| [resumable-bounds](decisions/resumable-bounds.md) | A device downloads every row of the stamp bounds before the entries that they bound, in buckets that it caches. |
| [retention](decisions/retention.md) | History is evicted for room, never for age alone, and the neighborhood's goes last. |
| [round-trip-check](decisions/round-trip-check.md) | Delivery without a visit to an archive. |
| [runner-model](decisions/runner-model.md) | How `fleet run` plays a scenario |
| [sdk](decisions/sdk.md) | No foreign code runs on a node's thread. Logs pass a bounded queue, and Kotlin's coroutines wrap the blocking calls with a cancellation token. Saving a peer is explicit. |
| [second-copies](decisions/second-copies.md) | Second copies come first |
| [session-layers](decisions/session-layers.md) | Each exchange's messages are in `wire/`, shared state is in `channel/`, and protocol 8 has no negotiation. |
| [session-streams](decisions/session-streams.md) | Prioritized streams, and the components of a session. |
| [sessions](decisions/sessions.md) | One request at a time, in stages. **Superseded** by session-streams. |
| [set-tables](decisions/set-tables.md) | Naming cuts and sets of boards on the wire. |
| [shared-transfer-groups](decisions/shared-transfer-groups.md) | Crew mates share a transfer although their uploads are long or already archived, and from 64 waiting requests on. |
| [shift-change-0.7-runs](decisions/shift-change-0.7-runs.md) | d4fa744c against b9ba73a6: with 200 tablets the p99 rose from 78 to 86 s, a killed archive costs less, and four targets are missed. |
| [shift-change-benchmark](decisions/shift-change-benchmark.md) | Many tablets at once on one machine: live peers, packet links over TUN devices, and what the printed bound means. |
| [simulator-model](decisions/simulator-model.md) | The simulator's model |
| [simulator](decisions/simulator.md) | Virtual time, forks and sampling. |
| [stamps-per-register](decisions/stamps-per-register.md) | Each field and the location of a task takes a later stamp only from what it overwrites, and the bounds name a register of a task by its birth. |
| [state-parts](decisions/state-parts.md) | `State` became parts with private fields and their own events, so that each invariant has one owner. `Replica` became a staging area and ordered tasks. |
| [state-transfer-codec](decisions/state-transfer-codec.md) | The codec of state transfers, and its floor. |
| [state-transfer](decisions/state-transfer.md) | One staged transfer for catch-ups and joins. |
| [storage-ownership](decisions/storage-ownership.md) | The `Storage` type, and why faults are injected below it instead of through a trait. |
| [store-format-6](decisions/store-format-6.md) | Store format 6 and protocol 6 |
| [store](decisions/store.md) | SQLite, the layout of the log, damage and a full disk. The causes of errors **superseded** by disk-faults. |
| [tablet-cpu](decisions/tablet-cpu.md) | A tablet's CPU time in a catch-up, and the time beyond the link. |
| [tablet-memory](decisions/tablet-memory.md) | Where a tablet's memory goes. |
| [tcp-options](decisions/tcp-options.md) | BBR is selected on long round trips, Fast Open follows the system's setting, and the other two were rejected. |
| [text-and-import](decisions/text-and-import.md) | One key for names and search, and cells that an import keeps. |
| [text-model](decisions/text-model.md) | Words, phrases and priming. |
| [tls](decisions/tls.md) | Small certificates, and no resumption. |
| [transfer-encoder-cpu](decisions/transfer-encoder-cpu.md) | The encoder takes 23 to 35% less time on `uneven` and 1.6% fewer bytes. The aim of half the time was missed. |
| [translated-births](decisions/translated-births.md) | A device with a whole log rewrites each operation of a release before 0.4 once, with the birth of the task that its author saw. |
| [uneven-workload](decisions/uneven-workload.md) | Unequal incidents and busy boards. |
| [upgrade-audits](decisions/upgrade-audits.md) | Why audits from 0.3.0 failed now and then, and the harder campaigns that found the next causes. |
| [upgraded-tasks](decisions/upgraded-tasks.md) | Minimum versions keep an outdated copy pending where its slots must not be joined. |
| [uploads](decisions/uploads.md) | Hashes for an upload's ids, and repairs coded against the upload. |
| [version-dots](decisions/version-dots.md) | Each stamp of a task has the dot of its transaction, for 13% of a catch-up's bytes. |
| [visible-difference](decisions/visible-difference.md) | Not attempted. Half of a `reference` difference and a fifth to two fifths of an `uneven` one is merge metadata. Deferring it is the only known way to 13 s, and each known form has a cost. |
| [waiting-before-current](decisions/waiting-before-current.md) | What a tablet waits for besides its bytes, which waits of crews were removed, and why the upload and the download do not overlap. |
| [whole-fleet-0.7](decisions/whole-fleet-0.7.md) | 4,032 real nodes finished with faults and no violation, on the `reference` workload. The `uneven` one did not finish. |
| [write-offs](decisions/write-offs.md) | Declaring a lost transaction empty, and its return. |
| [writer-table](decisions/writer-table.md) | Cuts whose cost follows the devices, not the restarts. |
| [writers-and-vectors](decisions/writers-and-vectors.md) | Stamps in seconds, heads of a board, a baseline per peer. Naming a cut **superseded** by set-tables. |

## Bugs

Each file begins with the common cause of its area.
Each section is one bug: who found it, how it showed, its cause, its fix and its test.
A section describes its bug as it stood then.
The [known issues](../README.md#known-issues) list those that are open.
Ids such as K1 are those of the review of 0.4.0.

| area | bugs |
|---|--:|
| [History, conflicts and holders](bugs/answers.md) | 44 |
| [Test tools](bugs/checks.md) | 6 |
| [Wrong clocks](bugs/clocks.md) | 16 |
| [The console](bugs/console.md) | 16 |
| [Import and export](bugs/imports.md) | 32 |
| [API, command line and bindings](bugs/interfaces.md) | 20 |
| [Items and their identity](bugs/items.md) | 55 |
| [Joins and snapshots](bugs/joins.md) | 49 |
| [Board names and closed boards](bugs/names.md) | 17 |
| [Repeated requests](bugs/retries.md) | 30 |
| [Sessions, links and relays](bugs/sessions.md) | 65 |
| [Disks and recovery](bugs/storage.md) | 78 |
| [Write-offs](bugs/write-offs.md) | 35 |

### Bugs found since 0.6.0

Each has a file of its own.

- [The interfaces omitted five facts about alerts](bugs/0.7/alert-interfaces-omit-facts.md)
- [A position in a log of alerts outlived its scope](bugs/0.7/alert-positions-outlive-their-scope.md)
- [An alert's retry seemed to have another text after a withdrawal](bugs/0.7/alert-retry-after-withdrawal.md)
- [An archive dropped a damaged entry that its log mirror had](bugs/0.7/archive-ignores-log-mirror-after-damage.md)
- [An archive's memory for each session exceeded its limit by chance](bugs/0.7/archive-memory-exceeds-limit-by-chance.md)
- [A restored archive never asked a tablet behind a relay for an attachment](bugs/0.7/archive-never-asks-behind-relay.md)
- [An archive repaired again after a restart](bugs/0.7/archive-repairs-again-after-restart.md)
- [An archive overflowed its stack on the request of a tablet without an active board](bugs/0.7/archive-replans-without-end.md)
- [An archive with a relay budget of 0 took no carried entries](bugs/0.7/archive-without-budget-takes-no-relayed-edit.md)
- [An archive that lost its database hid its own commits](bugs/0.7/archive-without-database-hides-commit.md)
- [The console's assignment form listed assigned boards as unchecked for a moment](bugs/0.7/assignment-form-lists-unchecked.md)
- [A file that confirmed an attachment had "nothing new"](bugs/0.7/attachment-confirmation-called-redundant.md)
- [`attachment add` replaced an earlier file with the same name](bugs/0.7/attachment-replaces-file-with-same-name.md)
- [An attachment without room was reported as not offered](bugs/0.7/attachment-without-room-seems-unoffered.md)
- [A node exited if it found damage during a backup](bugs/0.7/backup-blocks-rebuild.md)
- [A backup deleted the write-ahead log of an empty database file](bugs/0.7/backup-deletes-write-ahead-log.md)
- [`--data-dir BACKUP` acted on the live node](bugs/0.7/backup-directory-selects-live-node.md)
- [A verified backup lacked acknowledged commits](bugs/0.7/backup-lacks-acknowledged-commits.md)
- [`backup` failed on a read-only disk](bugs/0.7/backup-of-read-only-directory.md)
- [The first commit was void after a backup on spare hardware had repeated it](bugs/0.7/backup-on-spare-makes-retry-count.md)
- [A meeting during a backup blocked all writes if the disk had been full once](bugs/0.7/backup-reuses-holes.md)
- [A verified backup had a damaged attachment](bugs/0.7/backup-verifies-damaged-attachment.md)
- [A blocked checkpoint counted as a success](bugs/0.7/blocked-checkpoint-is-not-reported.md)
- [An unread standard error stopped the node](bugs/0.7/blocked-log-blocks-writes.md)
- [Tablets behind relays stayed blocked without end](bugs/0.7/blocked-tablets-wait-without-end.md)
- [Long board names stalled short meetings without end](bugs/0.7/board-names-need-unbroken-window.md)
- [The rows of the stamp bounds filled short windows](bugs/0.7/bound-rows-fill-short-windows.md)
- [A bound with a leading zero omitted text](bugs/0.7/bound-with-leading-zero.md)
- [A bundle that did not fit the disk ended every meeting](bugs/0.7/bundle-import-ends-meetings.md)
- [A burst or a fast clock hid later alerts](bugs/0.7/burst-or-fast-clock-hides-later-alert.md)
- [Activity in the camp made the travelling reply useless](bugs/0.7/camp-activity-voids-reply.md)
- [A catch-up took two to three times its backlog in memory](bugs/0.7/catch-up-reads-whole-backlog.md)
- [The change stream lists forbidden boards](bugs/0.7/change-stream-lists-forbidden-boards.md)
- [The checker took the past of a written-off entry as delivered](bugs/0.7/checker-credits-past-of-written-off-entries.md)
- [Closed join requests circulated without end in a live mesh](bugs/0.7/closed-join-requests-circulate.md)
- [Closed event streams kept their descriptors for 30 s](bugs/0.7/closed-streams-exhaust-descriptors.md)
- [A closing ended the relaying of its board's alerts](bugs/0.7/closing-ends-relaying-of-alerts.md)
- [A follower skips the reassignment that arrives with the closing of its crew's board](bugs/0.7/closing-skips-last-assignment.md)
- [A commit on a board that a recovery left at an older state hid a received write](bugs/0.7/commit-after-damaged-log-hides-past.md)
- [One commit on an archive copied all of a long upload](bugs/0.7/commit-copies-whole-upload.md)
- [After the loss of two files, a commit was shown without its device's earlier ones](bugs/0.7/commit-hides-own-past.md)
- [A commit after the loss of two files hid a received write](bugs/0.7/commit-hides-received-past.md)
- [A commit on an archive waited seconds for the merge of an upload](bugs/0.7/commit-waits-for-merge.md)
- [The console's conditions, messages and names misled](bugs/0.7/console-conditions-and-names-mislead.md)
- [The console hid alerts, and showed unsent ones as delivered](bugs/0.7/console-hides-alerts-and-their-delivery.md)
- [The console reported success for a file that it had stored only in part](bugs/0.7/console-omits-refused-parts-of-file.md)
- [Several console tabs gave wrong outcomes, or none](bugs/0.7/console-tabs-report-wrong-outcomes.md)
- [A courier downloaded the transactions of its own boards twice](bugs/0.7/courier-downloads-own-boards-twice.md)
- [A crew stays stale behind a small gateway under continuous writes](bugs/0.7/crew-stays-stale-behind-small-gateway.md)
- [One damaged old entry makes every later backup fail](bugs/0.7/damaged-history-blocks-every-backup.md)
- [One damaged sector failed an archive's commits](bugs/0.7/damaged-sector-fails-archive-commits.md)
- [A commit that reused deallocated pages blocked a full disk](bugs/0.7/deallocated-pages-block-checkpoint.md)
- [A link that was declared local got the encoding of an uplink](bugs/0.7/declared-local-link-gets-compact-encoding.md)
- [A tablet left a closed board that it had just joined](bugs/0.7/default-join-leaves-closed-board.md)
- [`departures` named the destination of a namesake](bugs/0.7/departure-names-namesake.md)
- [A tablet looked fresh through an archive that was cut off from the other](bugs/0.7/disconnected-archive-makes-tablet-look-fresh.md)
- [Meetings brought many times the relay budget](bugs/0.7/downloads-exceed-relay-budget.md)
- [An edit of a merged task loses to its causal past](bugs/0.7/edit-of-merged-task-loses-to-its-past.md)
- [An eviction failed a session with "a transfer repeats entries that the log lacks"](bugs/0.7/evicted-entry-fails-transfer.md)
- [After an archive's `compact`, a leader's live crew mate got no further edits](bugs/0.7/expiry-before-rebase-stalls-crew-mate.md)
- [A backlog of expiries took a meeting for every 230 deleted tasks](bugs/0.7/expiry-lags-on-uplinks.md)
- [An export dropped a pending supply's counters](bugs/0.7/export-drops-pending-counters.md)
- [A commit was acknowledged although the board mirror had failed](bugs/0.7/failed-board-mirror-is-acknowledged.md)
- [The first fallback repeated downloads](bugs/0.7/fallback-repeats-downloads.md)
- [An edit between an upgrade and the first bounds takes a false date](bugs/0.7/false-date-before-first-bounds.md)
- [A false date passes to moved tasks that no wrong clock wrote](bugs/0.7/false-date-passes-to-all-moved-tasks.md)
- [A false date passes to other fields and to namesakes](bugs/0.7/false-date-passes-to-other-fields.md)
- [One alert from a fast clock ended the order between boards](bugs/0.7/fast-alert-ends-order-across-boards.md)
- [An archive with a fast clock passes a false date to other moved tasks](bugs/0.7/fast-archive-passes-date.md)
- [A lost copy confirmed a later addition of an attachment](bugs/0.7/fast-clock-confirms-later-attachment.md)
- [No file returned the entries that a restored device had lost](bugs/0.7/file-never-returns-lost-entries.md)
- [A file from an archive with a fast clock dated every moved task ahead](bugs/0.7/file-of-fast-archive-dates-moved-tasks.md)
- [Files did not carry requests for attachments](bugs/0.7/files-drop-attachment-requests.md)
- [`find` missed shown values and imported names](bugs/0.7/find-misses-shown-values.md)
- [`fleet run` skipped its last checks, and succeeded](bugs/0.7/fleet-run-skips-checks.md)
- [A follower behind a gateway never joins a reopened board](bugs/0.7/follower-behind-gateway-misses-reopening.md)
- [A follower never joins a reopened and assigned board](bugs/0.7/follower-misses-reopened-board.md)
- [A reply to another device makes a gateway discard boards](bugs/0.7/foreign-reply-discards-gateway-board.md)
- [The directories of 0.6.0 were decoded with later types](bugs/0.7/format-6-was-misread.md)
- [Four fast clocks misordered later edits](bugs/0.7/four-fast-clocks-misorder-edits.md)
- [An archive's writer got four uploads at a time instead of 96](bugs/0.7/four-uploads-at-a-time.md)
- [A full disk discarded revocations and other notices](bugs/0.7/full-disk-drops-notices.md)
- [A full disk kept the bundles of other tablets](bugs/0.7/full-disk-keeps-bundles.md)
- [An upgrade on a full disk hid conflicts](bugs/0.7/full-disk-upgrade-hides-conflicts.md)
- [A full dispatcher evicted the alert that it had just sent](bugs/0.7/full-dispatcher-evicts-its-newest-alert.md)
- [A full relay evicted the history that had just arrived](bugs/0.7/full-relay-evicts-latest-history.md)
- [A live relay with a nearly full budget stopped passing edits on](bugs/0.7/full-relay-skips-neighborhood.md)
- [A full tablet evicted a new alert on arrival](bugs/0.7/full-tablet-evicts-newest-alert.md)
- [A full tablet deleted the only copy of its acknowledgement](bugs/0.7/full-tablet-evicts-own-acknowledgement.md)
- [A contact in the future hid a stale device](bugs/0.7/future-contact-hides-stale-device.md)
- [A gateway uploaded one crew's bulk before another crew's edit](bugs/0.7/gateway-uploads-bulk-before-other-crew.md)
- [Generated ids repeat after a restart](bugs/0.7/generated-ids-repeat-after-restart.md)
- [A newly granted device shows every value as U+FFFD after a cut meeting](bugs/0.7/grant-precedes-keys-of-history.md)
- [A half-closed client got an error with status 200](bugs/0.7/half-closed-client-gets-status-200.md)
- [A history listed a create's shown fields as lost](bugs/0.7/history-lists-shown-fields-as-lost.md)
- [The console named a later item with the same id](bugs/0.7/history-names-later-item.md)
- [History omitted an edit that followed a written-off move](bugs/0.7/history-omits-edit-after-written-off-move.md)
- [The pages of a history misordered concurrent changes](bugs/0.7/history-pages-misorder-changes.md)
- [A tablet held back more archived transactions than its limit](bugs/0.7/hold-back-exceeds-limit.md)
- [`holders` says `shown` for a tablet without the grant](bugs/0.7/holders-lists-tablet-without-grant.md)
- [An edit on a hot board carries a vector](bugs/0.7/hot-board-edit-carries-vector.md)
- [The manifest admitted releases of `imbl` whose `OrdMap::diff` skips changes](bugs/0.7/imbl-admits-broken-releases.md)
- [A new bundle was called old, and an export omitted assignments silently](bugs/0.7/import-and-export-messages.md)
- [An import created a board from a row of dashes](bugs/0.7/import-creates-board-from-dashes.md)
- [The import does not know the limits of restricted boards](bugs/0.7/import-ignores-restricted-limits.md)
- [An interrupted join leaves a board that was closed before it](bugs/0.7/interrupted-join-leaves-board-closed-earlier.md)
- [A joined board lacked a repair that the tablet had written during a lost causal past](bugs/0.7/joined-board-lacks-detached-repair.md)
- [In a fleet of over 64 writers, relays did not pass archived edits on](bugs/0.7/large-fleet-stops-relaying.md)
- [`last_change` took a move for a later edit with the same stamp](bugs/0.7/last-change-equal-stamp.md)
- [A board's name appears without a change event](bugs/0.7/late-board-name-has-no-event.md)
- [A late edit of 0.3.0 showed on a namesake with a later create](bugs/0.7/late-edit-shows-on-later-create.md)
- [A file that a meeting has overtaken inflates every export](bugs/0.7/late-file-inflates-every-export.md)
- [The lineage mistook a return for a restart, and a restart for a move](bugs/0.7/lineage-misjudges-moves.md)
- [Conflicts, pages and names that depend on other data](bugs/0.7/listings-that-wait-for-other-data.md)
- [A live session was "caught up" during a backlog](bugs/0.7/live-backlog-is-reported-caught-up.md)
- [In live sessions each crew mate downloads the same backlog](bugs/0.7/live-crew-mates-download-same-backlog.md)
- [A live follower does not hear of a reopening](bugs/0.7/live-follower-misses-reopening.md)
- [A live session never repeated an offer, a download or a request](bugs/0.7/live-session-never-repeats-attachment-step.md)
- [The log mirror filled an upgraded archive's disk](bugs/0.7/log-mirror-fills-disk.md)
- [The log mirror kept the space of a bundle's import](bugs/0.7/log-mirror-keeps-bundle-space.md)
- [During a backup an archive refused commits and uploads while its log mirror grew](bugs/0.7/log-mirror-keeps-checkpoint-space.md)
- [The log mirror kept the space of an archive's rebuild](bugs/0.7/log-mirror-keeps-rebuild-space.md)
- [The long run of the repair model fails](bugs/0.7/long-repair-model-fails.md)
- [An archive did not push a view above one frame](bugs/0.7/long-view-is-not-pushed.md)
- [After a lost causal past, a tablet refuses writes on a board that was created later (open)](bugs/0.7/lost-past-blocks-later-board.md)
- [A compaction failed when it found damage](bugs/0.7/maintenance-fails-on-damage.md)
- [A meeting during a backup left a tablet unable to write](bugs/0.7/meeting-during-backup-blocks-writes.md)
- [A member that has heard of a withdrawal writes under the old key](bugs/0.7/member-writes-under-withdrawn-key.md)
- [A misspelled guard committed unguarded](bugs/0.7/misspelled-guard-is-ignored.md)
- [A moved substitute beat the reissued value that it stood for](bugs/0.7/moved-substitute-beats-reissue.md)
- [A NaN filter matched every number](bugs/0.7/nan-filter-matches-every-number.md)
- [New boards postponed a stale tablet's fallback](bugs/0.7/new-boards-postpone-fallback.md)
- [The notices of repeated requests stalled short meetings without end](bugs/0.7/notices-need-unbroken-window.md)
- [An offered second copy delays a requested attachment](bugs/0.7/offered-copy-starves-requested-attachment.md)
- [A member that a withdrawal has omitted needs a second grant](bugs/0.7/omitted-member-needs-second-grant.md)
- [One broken invariant turned all checks off](bugs/0.7/one-violation-disables-all-checks.md)
- [A stale tablet does not ask for a board that it joined](bugs/0.7/outdated-join-snapshot-is-not-requested.md)
- [A recovery without the current list of returned entries refuses writes](bugs/0.7/outdated-list-of-returned-entries.md)
- [A tablet's own file made its only copy `forwarded`](bugs/0.7/own-file-makes-attachment-forwarded.md)
- [An archive's page cache hid the damage that a backup had found](bugs/0.7/page-cache-hides-damage.md)
- [A panic in a task left a live peer undialed, or the node half alive](bugs/0.7/panic-leaves-node-half-alive.md)
- [`peer list` showed unsaved options as saved](bugs/0.7/peer-list-shows-unsaved-options.md)
- [A prepared archive had no log mirror](bugs/0.7/prepared-archive-lacks-log-mirror.md)
- [A console test edited a row before its last move had arrived](bugs/0.7/query-view-test-edits-stale-row.md)
- [A rebuild in memory ignored the cgroup's limit](bugs/0.7/rebuild-in-memory-ignores-cgroup.md)
- [A rebuilt archive forgot the fleet](bugs/0.7/rebuilt-archive-forgets-fleet.md)
- [A recovery evicted the alerts of the tablet's own boards](bugs/0.7/recovery-evicts-alert-of-joining-board.md)
- [A recovery forgot `keep_closed`](bugs/0.7/recovery-forgets-closings.md)
- [A recovery forgot which commit was the retry](bugs/0.7/recovery-forgets-lineage.md)
- [After a restore or a repaired mirror, one damaged file hid acknowledged commits](bugs/0.7/recovery-hides-own-commits.md)
- [A relay did not return lost alerts behind a kilobyte of later ones](bugs/0.7/relay-does-not-return-lost-alerts.md)
- [A removed `store/reserve` kept the disk full until a restart](bugs/0.7/removed-reserve-keeps-disk-full.md)
- [A rename lists the unused board of a repeated creation again](bugs/0.7/rename-lists-duplicate-board-again.md)
- [An archive asked for the write-off of repairs that nothing needed](bugs/0.7/repairs-wait-for-lost-share.md)
- [A reply never confirmed an archive's own transactions](bugs/0.7/reply-confirms-nothing-to-archive.md)
- [Two requests with one 48-bit hash were taken for one](bugs/0.7/request-hash-collision.md)
- [A tablet waits 13 days after the restore of its bundle's only source](bugs/0.7/restored-source-delays-bundle.md)
- [A restricted board breaks ties between equal stamps at random](bugs/0.7/restricted-board-breaks-ties-at-random.md)
- [A restricted board listed an equal value as an edit after its closing](bugs/0.7/restricted-board-lists-equal-edit-after-close.md)
- [A conflict on a restricted board lacks its title](bugs/0.7/restricted-conflict-lacks-title.md)
- [A retried `assignment set` undoes a later reassignment](bugs/0.7/retried-assignment-undoes-later-one.md)
- [A retried creation gives a second board](bugs/0.7/retried-board-creation.md)
- [A repeated draw inside a snapshot counted twice](bugs/0.7/retry-in-snapshot-counts-twice.md)
- [The notices of one crew's retries delay the edits of another](bugs/0.7/retry-notices-delay-other-boards.md)
- [The retry of a tablet that is then lost counts twice](bugs/0.7/retry-of-lost-tablet-counts-twice.md)
- [A request on the second board of a repeated creation counts twice](bugs/0.7/retry-on-duplicate-board-draws-twice.md)
- [A returned snapshot misjudged which commit was the retry](bugs/0.7/returned-snapshot-misjudges-retry.md)
- [A task that has returned to its first board gets a false date](bugs/0.7/returned-task-gets-false-date.md)
- [A restored tablet that lost only its database refused writes on all boards](bugs/0.7/returned-transaction-blocks-writes.md)
- [`assignment set` printed "Saved" for a used request id](bugs/0.7/reused-request-id-of-assignment.md)
- [A reused request id reported a new board](bugs/0.7/reused-request-id-reports-created-board.md)
- [A running logger aborted a Python app at exit](bugs/0.7/running-logger-aborts-exit.md)
- [A search missed an attachment's name](bugs/0.7/search-omits-shown-attachment-name.md)
- [A tablet keeps a board whose reopening and second closing arrive together](bugs/0.7/second-closing-in-one-meeting-keeps-board.md)
- [An archive's own entries can fill a small tablet (open)](bugs/0.7/second-copies-fill-small-tablet.md)
- [A second recovery hid a detached commit, and blocked every board of another device](bugs/0.7/second-recovery-blocks-complete-board.md)
- [A dead session counted as current after a suspend](bugs/0.7/silence-omits-suspend.md)
- [An upload named a slot by its hash although only a raw entry had created it](bugs/0.7/slot-hash-follows-raw-entry.md)
- [Slow uploads made tablets redial again and again](bugs/0.7/slow-upload-causes-redials.md)
- [An archive does not start after the loss of its write-ahead log on a full disk](bugs/0.7/small-archive-exits-after-lost-log.md)
- [The identity, the saved peers and the followed assignments had no second copy](bugs/0.7/small-files-without-copy.md)
- [Decimals in text sorted by their digits](bugs/0.7/sort-misorders-decimals.md)
- [A holder of only the source lists no lost move](bugs/0.7/source-holder-lists-no-lost-move.md)
- [A source without room for a bundle failed every meeting](bugs/0.7/source-without-room-fails-meetings.md)
- [An attachment counted as archived although no archive had it intact](bugs/0.7/stale-confirmation-loses-attachment.md)
- [A tablet whose process stalled during its claim downloaded beside its leader](bugs/0.7/stalled-tablet-leads-too.md)
- [A session was current while another brought its backlog](bugs/0.7/standby-session-is-current-during-backlog.md)
- [Each status read every request id, and polling it filled the disk](bugs/0.7/status-reads-every-request-id.md)
- [A substitute beat the reissued value that it stood for](bugs/0.7/substitute-shows-beside-reissue.md)
- [An id with a suffix preceded the same id without one](bugs/0.7/suffixed-id-precedes-its-stem.md)
- [The delete of a supply dropped its transaction's `add` and `set`](bugs/0.7/supply-delete-drops-own-writes.md)
- [A sync that lacked space prevented the start](bugs/0.7/sync-without-space-blocks-start.md)
- [Every tablet of a meeting writes the same repairs](bugs/0.7/tablets-repeat-repairs.md)
- [A move after a written-off move showed the task twice](bugs/0.7/task-twice-after-written-off-move.md)
- [After a trim of the mirror, a lost causal past blocked boards that lacked nothing](bugs/0.7/trim-drops-board-heads.md)
- [An archive trimmed its mirror although its log mirror lacked the entries](bugs/0.7/trim-ignores-suspended-log-mirror.md)
- [A tablet's memory grew with its backlog when it met an archive](bugs/0.7/trim-reads-whole-mirror.md)
- [A trimmed or repaired mirror forgot request outcomes](bugs/0.7/trimmed-mirror-forgets-request.md)
- [Two authors of one attachment behind a courier were never confirmed](bugs/0.7/two-authors-reset-attachment-confirmation.md)
- [The stream of unacknowledged alerts omitted the acknowledgement](bugs/0.7/unacknowledged-stream-omits-acknowledgement.md)
- [A move showed a written-off value without its transaction](bugs/0.7/unarchived-move-shows-written-off-value.md)
- [`unfollow --leave` left nothing after a plain `unfollow`](bugs/0.7/unfollow-leaves-nothing-after-unfollow.md)
- [Tasks that had never moved filled the bounds of a short meeting](bugs/0.7/unmoved-tasks-fill-bounds.md)
- [A restricted board without its name is used as an ordinary one](bugs/0.7/unnamed-restricted-board-is-ordinary.md)
- [An attachment with a bad sector was never repaired, and flooded a live session](bugs/0.7/unreadable-attachment-is-no-damage.md)
- [A tablet that relays nothing never asks for a missing past](bugs/0.7/unrelaying-tablet-never-asks.md)
- [After an upgrade or a restore, a lost database hid an archive's commits](bugs/0.7/upgraded-archive-hides-commit.md)
- [An upgraded tablet counts as once restored](bugs/0.7/upgraded-tablet-counts-as-restored.md)
- [An archive's long entry never got a new holder on an uplink](bugs/0.7/uplink-peer-gets-no-second-copy.md)
- [`if_match` accepted a stale write on a pending task](bugs/0.7/version-tag-of-pending-task.md)
- [Each move grew with the void copies of its task](bugs/0.7/void-copies-enlarge-moves.md)
- [A void copy with an equal stamp made holders differ](bugs/0.7/void-copy-with-equal-stamp.md)
- [A withdrawal from restored headquarters leaves a member without the key](bugs/0.7/withdrawal-after-restore-omits-member.md)
- [A withdrawal after a restore undoes itself and the earlier one](bugs/0.7/withdrawal-after-restore-regrants.md)
- [An attachment's file name was its field name](bugs/0.8/attachment-name-is-field-name.md)
- [Attachments were lost, or counted as safe](bugs/0.8/attachments-lost-or-miscounted.md)
- [The checker expected deliveries that a relay could not make](bugs/0.8/checker-overestimates-small-relays.md)
- [A closing in the second of a join through a gateway can keep the board](bugs/0.8/closing-in-second-of-join-keeps-board.md)
- [A new relay lacks the demand of a tablet that has met it](bugs/0.8/demand-lost-with-rejected-base.md)
- [Tablets with equal boards list different lost moves after a meeting](bugs/0.8/derived-conflicts-depend-on-arrival-order.md)
- [A derived repair differed between holders, or was taken back](bugs/0.8/derived-repair-differs-or-regresses.md)
- [Exports and backups replace files that are not their own](bugs/0.8/exports-replace-foreign-files.md)
- [A tablet whose archive fails queues again at the other](bugs/0.8/failover-queues-again.md)
- [A gateway's repair made edits follow all that it cached](bugs/0.8/gateway-repair-adds-dependencies.md)
- [An import published restricted data](bugs/0.8/import-publishes-restricted-data.md)
- [Forked processes shared keys, and a revocation missed its device](bugs/0.8/keys-and-revocations-miss-their-device.md)
- [A newcomer holds back its camp's edits in an outage](bugs/0.8/newcomer-blocked-in-outage.md)
- [Repeated steps circulate in a live crew](bugs/0.8/repeated-steps-circulate.md)
- [Two tasks repeated work that grows with the log](bugs/0.8/repeated-work-on-archives.md)
- [A restricted board arrives before its key](bugs/0.8/restricted-board-before-its-key.md)
