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
