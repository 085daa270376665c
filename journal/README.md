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
| [alerts](decisions/alerts.md) | Alerts are a log of their own, which each device follows by one position per peer and tier. A meeting without news costs under 30 bytes and no round trip. |
| [ambiguous-input](decisions/ambiguous-input.md) | An import refuses a file with two readings, and the API an integer that it cannot store exactly. |
| [api-connections](decisions/api-connections.md) | Half-closed clients, JSON memory and exact numbers. |
| [archive-capacity](decisions/archive-capacity.md) | One transfer for a crew, and the order of work, for 2,000 catch-ups at once. |
| [archive-planning](decisions/archive-planning.md) | Recent history in memory, for 500 catch-ups at once. |
| [audit-campaigns](decisions/audit-campaigns.md) | The audit's campaigns and cases |
| [baseline](decisions/baseline.md) | Commit `99d2743`, against which later versions are measured. |
| [benchmark-methods](decisions/benchmark-methods.md) | How the benchmarks prepare a season and Yrs |
| [benchmark-workload](decisions/benchmark-workload.md) | Preparing an archive without playing the fleet. |
| [board-labels](decisions/board-labels.md) | Labels that keep their dots, and joins that say whether to keep a closed board. |
| [board-properties](decisions/board-properties.md) | Renaming and closing boards, and accepting conflicts. |
| [board-replacement](decisions/board-replacement.md) | One mechanism for write-offs, void copies, provisional ids, unverified boards and stale tablets. |
| [catch-up-codec](decisions/catch-up-codec.md) | The range coder, the dictionary, and what each model gains. The snapshot codec **superseded** by state-transfer. |
| [catch-up-floor](decisions/catch-up-floor.md) | How far a lossless catch-up can shrink. **Superseded** by state-transfer-codec. |
| [checker-rules](decisions/checker-rules.md) | The checker's rules |
| [clocks](decisions/clocks.md) | A wrong clock does not shift the fleet's times, and a stamp is a list of times. |
| [coalesced-catch-up](decisions/coalesced-catch-up.md) | Coalesced steps, beside snapshots. **Superseded** by state-transfer. |
| [coalesced-resumption](decisions/coalesced-resumption.md) | Resuming a coalesced step from stored bytes. **Superseded** by state-transfer. |
| [code-review](decisions/code-review.md) | A review of the code before 0.3.0. |
| [codec-cpu](decisions/codec-cpu.md) | The codec's CPU time. |
| [combined-triggers](decisions/combined-triggers.md) | One model for all merge rules |
| [command-line](decisions/command-line.md) | The allocator, repeated imports and reading CSV. |
| [commit-latency](decisions/commit-latency.md) | Short units of background work. |
| [continuous-integration](decisions/continuous-integration.md) | Skips, mutants and parallel stages. |
| [contradictions-0.4](decisions/contradictions-0.4.md) | Contradictions in the documents of 0.4.0 |
| [coverage-and-steps](decisions/coverage-and-steps.md) | Record what is covered instead of gaps, so that a step resumes from any peer. |
| [crew-download](decisions/crew-download.md) | A crew's leader, on a link chosen by round trip. **Superseded** by session-streams and link-class. |
| [delivery-check](decisions/delivery-check.md) | Which transactions must be delivered. Extended by round-trip-check. |
| [device-indexes](decisions/device-indexes.md) | Device indexes after a rollback |
| [device-reports](decisions/device-reports.md) | What an archive knows about each device. The arrival rows **superseded** by headquarters-timings. |
| [discovery](decisions/discovery.md) | Whom to dial in a camp. |
| [disk-faults](decisions/disk-faults.md) | Failed reads, failed syncs and quotas. |
| [fleet-runs](decisions/fleet-runs.md) | Scenarios on real processes, and what they found. |
| [forwarding-records](decisions/forwarding-records.md) | Compress the paths of departed tasks, but omit and hash nothing. |
| [gateway-cpu](decisions/gateway-cpu.md) | Why a gateway's sessions took a minute in a large camp. |
| [gateways](decisions/gateways.md) | Serving crews that never meet an archive. |
| [headquarters-timings](decisions/headquarters-timings.md) | Timing headquarters' features at full size, arrival rows by device, and the reports' share of bytes. |
| [history-checker](decisions/history-checker.md) | Happens-before from what clients saw. |
| [history-index](decisions/history-index.md) | An archive's index from items to transactions. |
| [hold-back-memory](decisions/hold-back-memory.md) | Memory for held-back entries follows the writers. |
| [hold-back](decisions/hold-back.md) | The sender withholds a backlog that the receiver could only hold back. |
| [holders](decisions/holders.md) | A holder is confirmed only by its own report: by its last own entry, or by an age from a run that the archive's store continues. |
| [http](decisions/http.md) | Streamed reads, errors, OpenAPI and idle connections. |
| [import-layer](decisions/import-layer.md) | Reads hide an import behind an earlier create. |
| [item-check](decisions/item-check.md) | Checking a task in every read during a conflict. |
| [items-and-repair](decisions/items-and-repair.md) | Slots, counters, and the repair of concurrent moves. Incarnations and hidden values **superseded** by move-rules. |
| [larger-fleets](decisions/larger-fleets.md) | Bytes per transaction with 40,000 tablets. |
| [link-class](decisions/link-class.md) | Declared and measured links. |
| [link-scheduler](decisions/link-scheduler.md) | One scheduler for each direction of a link |
| [live-queries](decisions/live-queries.md) | A query's updates are differences between two views, found by skipping shared chunks, with one dispatcher for all followers. |
| [lossy-links](decisions/lossy-links.md) | Congestion control, and the window of relay data. |
| [metered-delivery](decisions/metered-delivery.md) | What crosses a metered link. |
| [mirror](decisions/mirror.md) | A second copy of a device's own entries. |
| [move-rules](decisions/move-rules.md) | Forwarding addresses, births, immediate repair and expiry. |
| [neighborhood-completion](decisions/neighborhood-completion.md) | An archive adds the boards that let a relay serve crews that it has not heard of. |
| [neighborhoods](decisions/neighborhoods.md) | Which boards a tablet carries for others. Link boards by IP address and the stages **superseded** by gateways and session-streams. |
| [net-differences](decisions/net-differences.md) | Send each slot's net change. Its codec **superseded** by state-transfer-codec, and the values of hidden slots by move-rules. |
| [node-scheduling](decisions/node-scheduling.md) | One writer thread, and a pool for sessions. |
| [promise-audit](decisions/promise-audit.md) | The independent audit, and what it found. |
| [real-machines-0.4](decisions/real-machines-0.4.md) | Runs of 0.4.0 over lossy links and under faults, and the link measurement that they corrected. |
| [recorded-facts](decisions/recorded-facts.md) | Recorded facts: lost moves, suffixes, increases and runs |
| [relay-budget](decisions/relay-budget.md) | What gives way when a relay is full. |
| [relay-throughput](decisions/relay-throughput.md) | Bulk frames on fast links. |
| [release-0.2](decisions/release-0.2.md) | Release 0.2 against 0.1 |
| [release-0.3-results](decisions/release-0.3-results.md) | Every figure that the manual of 0.3.0 published. |
| [release-0.3](decisions/release-0.3.md) | Release 0.3 against 0.2 |
| [release-0.4](decisions/release-0.4.md) | Release 0.4 against 0.3 |
| [repair-custody](decisions/repair-custody.md) | An archive sends its repairs first, and divides a backlog among sessions. |
| [repeated-requests](decisions/repeated-requests.md) | Repeated requests: exclude the duplicate |
| [restart-cost](decisions/restart-cost.md) | A cut named by each device's count, and the floor for restarts. Registers **superseded** by set-tables, memory by writer-table. |
| [retention](decisions/retention.md) | History is evicted for room, never for age alone, and the neighborhood's goes last. |
| [round-trip-check](decisions/round-trip-check.md) | Delivery without a visit to an archive. |
| [runner-model](decisions/runner-model.md) | How `fleet run` plays a scenario |
| [sdk](decisions/sdk.md) | No foreign code runs on a node's thread. Logs pass a bounded queue, and Kotlin's coroutines wrap the blocking calls with a cancellation token. Saving a peer is explicit. |
| [second-copies](decisions/second-copies.md) | Second copies come first |
| [session-streams](decisions/session-streams.md) | Prioritized streams, and the components of a session. |
| [sessions](decisions/sessions.md) | One request at a time, in stages. **Superseded** by session-streams. |
| [set-tables](decisions/set-tables.md) | Naming cuts and sets of boards on the wire. |
| [shift-change-benchmark](decisions/shift-change-benchmark.md) | Many tablets at once on one machine: live peers, packet links over TUN devices, and what the printed bound means. |
| [simulator-model](decisions/simulator-model.md) | The simulator's model |
| [simulator](decisions/simulator.md) | Virtual time, forks and sampling. |
| [state-parts](decisions/state-parts.md) | `State` became parts with private fields and their own events, so that each invariant has one owner. `Replica` became a staging area and ordered tasks. |
| [state-transfer-codec](decisions/state-transfer-codec.md) | The codec of state transfers, and its floor. |
| [state-transfer](decisions/state-transfer.md) | One staged transfer for catch-ups and joins. |
| [storage-ownership](decisions/storage-ownership.md) | The `Storage` type, and why faults are injected below it instead of through a trait. |
| [store-format-6](decisions/store-format-6.md) | Store format 6 and protocol 6 |
| [store](decisions/store.md) | SQLite, the layout of the log, damage and a full disk. The causes of errors **superseded** by disk-faults. |
| [tablet-cpu](decisions/tablet-cpu.md) | A tablet's CPU time in a catch-up, and the time beyond the link. |
| [tablet-memory](decisions/tablet-memory.md) | Where a tablet's memory goes. |
| [text-and-import](decisions/text-and-import.md) | One key for names and search, and cells that an import keeps. |
| [text-model](decisions/text-model.md) | Words, phrases and priming. |
| [tls](decisions/tls.md) | Small certificates, and no resumption. |
| [translated-births](decisions/translated-births.md) | A device with a whole log rewrites each operation of a release before 0.4 once, with the birth of the task that its author saw. |
| [uneven-workload](decisions/uneven-workload.md) | Unequal incidents and busy boards. |
| [upgraded-tasks](decisions/upgraded-tasks.md) | Minimum versions keep an outdated copy pending where its slots must not be joined. |
| [uploads](decisions/uploads.md) | Hashes for an upload's ids, and repairs coded against the upload. |
| [write-offs](decisions/write-offs.md) | Declaring a lost transaction empty, and its return. |
| [writer-table](decisions/writer-table.md) | Cuts whose cost follows the devices, not the restarts. |
| [writers-and-vectors](decisions/writers-and-vectors.md) | Stamps in seconds, heads of a board, a baseline per peer. Naming a cut **superseded** by set-tables. |

## Bugs

Each file begins with the common cause of its area.
Each section is one bug: who found it, how it showed, its cause, its fix and its test.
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
