# Promise audit

> The independent audit, and what it found.

## Problem

The acceptance suite and the engine's own model tests passed. Neither ran real nodes with short retention,
small relay budgets, replaced archives, write-offs, or snapshots that need several windows. A model
that wrote none of the engine listed the promises, wrote `audit/`, and read the core and the node's
writer and recovery. [docs/tools.md](../../docs/internals/tools.md#promise-audit) describes the program.

## Promises

| promise | source | check |
|---|---|---|
| Saved across crashes, and delivered to every holder | requirements | All campaigns, final state |
| Atomic; causal, also through boards that are left or never stored; what was shown stays shown | requirements, guarantees | All campaigns, every read |
| Convergent, with the stated outcomes of moves, deletes, edits and reused ids | requirements, items | All campaigns, final state. Reused ids are checked only for equality. |
| Local reads and writes are always available | requirements | Every request to a running node |
| A joiner misses no transaction and sees no half | requirements | Joins and leaves in all campaigns; the `*join*` cases |
| No promise depends on clocks; the later concurrent edit wins again after a sync | guarantees, field cases | Clock faults; `extreme-clock`, `order-after-clock-correction` |
| A restored tablet reuses no id and catches up | guarantees | `tablet-loss` |
| An archive refills from the other one, or from tablets | guarantees | `two-archives`, `archive-loss`, `empty-archive` |
| A stale tablet is rebased in one step and stays writable | guarantees | Compaction in all campaigns; `rebase-in-windows` |
| A fleet without an archive keeps every promise | guarantees | `no-archive` |
| Status names a lost entry, and a write-off unblocks the fleet | guarantees | The `*write-off` cases |
| Revocation ends and refuses sessions, and keeps earlier transactions | deployment | `revocation` |
| One damaged file loses no acknowledged transaction | storage | `damage`, `states-after-rebuild` |
| On a full disk reads continue, a refusal has no effect, and the node recovers | storage | `disk-full` |
| A repeated `request_id` writes nothing, also across a crash | api | All campaigns; `concurrent-request-id` |
| The change stream misses and repeats nothing; unknown cursors expire | api | Every pair of reads; `cursor-after-restore` |
| Transaction states are true and only advance | api | All campaigns; `states-after-rebuild` |
| A cut meeting keeps what arrived, also inside a large transaction | protocol | Cut meetings; the `large-*` and `*-in-windows` cases |
| Waits on a shared link are bounded | protocol | `live-mesh`, `shared-slow-link`, `join-beside-leader` |
| Limits on operations, boards, ids, fields and text | items | `limits`, the `merged-item-*` cases |

Not checked here: power loss, silent links and the 70 s stall, memory bounds, discovery, `relay_bytes` against
the budget, delivery along a chain of relays only (the final meetings are direct), and every speed figure.

## Checker design

One marker item per transaction would make reads grow with the run. One counter per author would hide a
missing transaction behind a duplicate. One *bit* per transaction in a counter keeps a read small and
exact, and makes each check a few operations on Python integers. The causal past of a transaction is what
its client had read, which is a lower bound: the checker can miss a violation, but cannot invent one.

## Findings

The random campaigns found two of these (8 and 12). The rest came from reading the code and then scripting the
suspicion. No campaign showed a lost transaction, or a read that broke atomicity or causal order.

| | finding | cause | case | state |
|--:|---|---|---|---|
| 1 | A rebase over short windows never ended. | Pieces from different cuts needed unarchived entries, which were fetched only after the snapshots had been restarted. | `rebase-in-windows`, `stale-join-in-windows` | Fixed |
| 2 | A joiner showed a written-off item for ever. | A holder served snapshots before its own rebase. | `join-after-write-off` | Fixed |
| 3 | A gateway needed snapshots for ever after a write-off. | Only installing a board cleared the flag. | `gateway-after-write-off` | Fixed |
| 4 | After a rebuild, an edit that no peer had was `forwarded`. | Recovered entries skipped the unforwarded list. | `states-after-rebuild` | Fixed |
| 5 | A task that merged to 22 MB stopped its board's sync. | Its repair exceeded a frame. | `merged-item-*` | No stall; now a stated limit |
| 6 | After a clock correction, an edit made 3 s later lost. | The clock stood still until the next stamp. | `order-after-clock-correction` | Fixed |
| 7 | An item larger than a window blocked a join. | Chunks resume by a hash that included heads coded against the moving cut. | `large-item-join` | Fixed |
| 8 | Joins and rebases stalled in a live mesh. | A session replaced a blocked snapshot once per board, and a live session never ends. | `rejoin-on-live-session` | Fixed |
| 9 | A follower's join took 53 s at 20 kB/s. | It waits for the leader's 1 MiB relay response. | `join-beside-leader` | Breaks no promise; not measured again |
| 10 | A mistyped write-off stopped all joins between tablets, for ever. | A range that no archive can ever show is accepted. | `mistyped-write-off` | Fixed |
| 11 | After a write-off, one meeting sometimes failed. | Equal cuts no longer meant equal dictionaries. | `author-after-write-off` | Passes since the fix; it was intermittent |
| 12 | An archive's change stream did not announce a new board. | The activation's change was discarded. | `archive-lists-new-board`, `damage` | Fixed |

Finding 8 appeared in 1 of the first 57 `live-mesh` runs. The first guess, a deadlock between leader and follower, was
wrong. That a restart cured it pointed to session state, and the script then failed at its first run.

The case for finding 5 first required that the 22 MB task's board can be joined. Since the guarantees state
that limit, one case requires the repair and the join below it, and one that holders keep syncing above it.

Suspicions that did not reproduce: a rejoin from a kept snapshot after a write-off, a cursor that survives a
restore, stamps that saturate under an extreme clock offset, and a paused leader blocking its followers.

One `no-archive` run failed because a paused node vanished without a log line, in the same second in which
the shell that had started the audit in the background exited. The exit status was not recorded, so the
cause is unconfirmed. The audit now reports that status, and later runs had a session of their own.

## Result

`audit/run.py --long --seed-count 2 --duration-s 20 --jobs 7`, on a release build without LTO and a loaded machine:

| commit | passed | failed | acknowledged transactions | reads | complete, cut meetings |
|---|--:|--:|--:|--:|--:|
| e5b1b3e | 36 | 5 (findings 7, 8, 10, and 12 twice) | 27,907 | 37,534 | 1,681, 776 |
| f52ecf9 | 41 | 0 | 24,560 | 32,897 | 1,451, 614 |

The 41 are 16 campaigns and 25 cases, and the counts cover the campaigns that passed. The last run had 868
joins, 778 leaves, 155 restarts, 113 pauses, 141 clock jumps, 289 compactions, 56 backups or restores, 62
emptied disks, 33 damaged files, and 31 disks filled or freed. The full `--long` mode has not been run yet.

## Repeat after the last fixes

The full `--long` mode failed 2 of 57 checks on 8404004, and 2 of 57 after the first fixes.

| failure | cause | state |
|---|---|---|
| `damage` seed 3: a status request failed | A read gave up at its third damaged block. | Fixed: it continues while the damage is new. |
| `shared-slow-link`: a follower's edit took over 60 s | The leader announced a step on the follower's boards only after 30 s, since its own visible cut had not changed. | Fixed. My first guess, the leader's 1 MiB relay responses, did not fix it; they now end at 192 KiB all the same. |
| `damage` seed 1, in one of two long runs: four transactions held back for good | An acknowledged entry was on no disk. Its author and one archive had each been damaged several times. Its author's mirror lacked it, for one of three causes ([mirror.md](mirror.md)). My guess, a trim after one archive had it, is one of them. | Fixed |

## Audit of wire format 3

A model that wrote none of the engine read every engine change since the release (b39402b), and added
checks for what the campaigns could not reach. Their fleets have too few writers for a coalesced step, and
too few entries for a save point or a large backlog.

| promise | source | check |
|---|---|---|
| Delivery through a device that stores none of the boards | requirements | `relay-behind-archive` |
| A coalesced step keeps every promise beside concurrent edits, and survives a crash | protocol | `coalescing` |
| A coalesced response resumes, also after the archive restarts | protocol | `coalescing` |
| A crew's shared download keeps every promise | protocol | `crew-windows`, `crew-coalescing` |
| Directories of the released format open whole | storage | Every campaign with `--previous-binary` |
| Each start adds what the mirror lacks | storage | `request-id-after-torn-mirror` |
| A crash during a save point loses and repeats nothing | storage | `crash-during-save-point` |

| | finding | cause | check | state |
|--:|---|---|---|---|
| 13 | A courier did not carry an edit between two holders. The release did. | To bound hold-back, it refused all archived relay data once it was 2,048 entries of the whole fleet behind. | `relay-behind-archive` | Fixed. The guarantees state the exception that remains, on the relay's own boards. |
| 14 | A request applied twice, after a crash and later damage. | A start added a request id to the mirror only if its entry was missing too. | `request-id-after-torn-mirror` | Fixed |
| 15 | `unarchived_count` stayed above 0 for ever after a restore. | It counted own entries whose predecessors were lost with the disk. | `tablet-loss`, `archive-loss` | Fixed |
| 16 | In 42 windows of 30 kB, 1,213 entries arrived and none became visible. | Each step was due just after a full write, so it started the TLS record that the cut discarded. | `coalescing`, `crew-windows` | Fixed |

Findings 13 and 14 came from reading. The fleet's checker cannot see finding 13, since it judges delivery
after the final meetings with an archive. For finding 16 my first guess was that the archive's repairs filled
each window. A replay without edits disproved it, and 45 kB windows, which all showed a step, pointed to the records.

`coalescing` first required a catch-up to end within 60 windows, and failed once. That catch-up was
1,807,537 B without any cut, so no engine could pass. It now fails after 25 consecutive windows that show
nothing new, which then found finding 16. The engine's maintainer reviewed the replacement.

`crew-windows` seldom or never gets a coalesced step, probably because its first windows only upload.
`crew-coalescing` was added for that, and applied 12 such steps in its first 4 runs. Whether a crew dials in time
depends on the scheduler, so these steps are counted and not required.

### Review of the delivery check

The [replaced check](delivery-check.md) is stricter than the released one, except that an entry waits for
every repair in its author's snapshots. It had one gap: an archive did not owe what a short meeting had brought
it. That is closed. The later excuse for an archived entry that an injected fault destroyed names only that
entry. No other test was weakened.

### Result

The commits have the same engine, except for the API's grace period in dcabc53. Each command ran once, on a release build and a loaded machine.

| commit | `audit/run.py` | passed | failed | acknowledged transactions | reads | complete, cut meetings |
|---|---|--:|--:|--:|--:|--:|
| a93fadc | `--long --jobs 6` | 72 | 0 | 137,099 | 112,453 | 3,400, 1,983 |
| dcabc53 | `--long --jobs 6` | 72 | 0 | 147,251 | 126,612 | 3,992, 2,426 |
| 242a360 | Every campaign, with `--previous-binary` (b39402b) and `--seed-count 2 --duration-s 15` | 22 | 0 | 56,821 | 41,539 | 1,221, 680 |

The 72 are 44 campaigns and 28 cases. On a93fadc they had 2,404 joins, 2,355 leaves, 764 restarts, 461 pauses, 488 clock
jumps, 1,099 compactions, 141 backups or restores, 111 emptied disks, 68 damaged files, 70 disks filled or
freed, and 17 coalesced steps. In a separate trial, a released tablet and an upgraded archive refused each
other in both directions with a clear message, kept writing, and converged after the tablet's upgrade.

Not checked, besides power loss, silent links, memory bounds, discovery, the relay budget and speed: the custody of
repairs that are handed over in shares when the archive is then lost, `Interrupt`, the limit of 3,000 relayed entries,
a trim of the mirror, and catch-ups of several coalesced steps. Their code was only read.

## Audit of wire format 4

Two passes, each by a model that wrote none of the engine, covered the changes since release 0.2.0 (03b956e). The first
left cases for what the last section lists as only read, and findings 17 to 19. Its notes were lost. The second mapped
each promise to a check ([docs/tools.md](../../docs/internals/tools.md#promise-audit)), and added these:

| promise or change | source | check |
|---|---|---|
| A commit is synced before it is acknowledged, although the reply now precedes the checkpoint | requirements, 4b10a3b | `sync-before-acknowledgement`, `crashes-around-checkpoints` |
| A join that waits for a catch-up still completes, and holds nothing back | interface, d31bdb9 | `catch-up-joins`, the four `join-*-catch-up` cases |
| A join and an edit cross 16 hops of relays only | guarantees | `join-over-relay-chain` |
| An archive gets entries in causal order, also beside compactions and on live sessions | b2d0ec6, 8e1b7c4 | `refill-in-causal-order`, `long-refills`, `live-archive-loss` |
| A holder repairs when the archive that it met is gone | items, 85383b0 | `holder-repairs-without-archive` |
| Frames that several threads code arrive intact | 85fd4a7 | `crashes-during-bulk-transfer`. One run confirmed that those threads start; it depends on the link's rate, so it is not required. |
| An archive's own entry is `archived` only with a second copy | guarantees | `unarchived-entry-of-archive`, `lost-receipt` |
| A stall of 70 s does not end a meeting, and silence does | interface | `satellite-stall`, `silent-link` |
| The relay budget, the metered settings and the limit of 3,000 relayed entries | deployment, protocol | `relay-limits`, `bounded-hold-back` |
| Partial transfers survive an upgrade | deployment | `upgrade-during-transfers` |
| File modes, the lock and a damaged identity; an overdrawn supply | storage, api | `data-directory-protection`, `overdrawn-supply` |

The first pass's `cut-summaries`, `damaged-mirror` and `trimmed-mirror` cover the summaries and the mirror's digest.

| | finding | cause | check | state |
|--:|---|---|---|---|
| 17 | A session panicked while it refilled an archive. | Entries that were evicted during the response stayed in its selection, but in none of its periods. | `eviction-during-refill` | Fixed in b5e292a |
| 18 | Repairs and joins stalled after a cut response. | Only the response's end, a timeout or maintenance ended the wait for it. | `repair-after-cut-replication`, `join-after-cut-catch-up` | Fixed in b5e292a |
| 19 | The guarantees implied that an entry is lost only with its author and all archives. | An archive's own unarchived entry has one copy. | `unarchived-entry-of-archive`, `repair-share-lost-with-archive` | The page says so |
| 20 | A board stayed joining after a complete meeting with its holder. Release 0.2.0 activated it. | It waited for the slow catch-up of another session. | `join-beside-running-catch-up` | Fixed in 06bd75e |
| 21 | A rebuilt archive refused a write with `board_not_replicated`, as release 0.2.0 does. | A board that it lacked counted as outside its replica set. | `damage` seed 2, `missing-board-on-archive` | Fixed in 44c8fff: it is `board_joining` |
| 22 | `api-address` had mode 0644. | It was not created like the other files. | `data-directory-protection` | Fixed in 252286e |
| 23 | 32 consecutive windows of 30 kB showed nothing new. Release 0.2.0 fails the directed case too. | Each response began with another share of the archive's repairs, and a share of large ones filled the window. | `coalescing` and `coalesced-steps` seed 4, `repair-backlog-in-windows` | Fixed in 844be72 |
| 24 | With that fix, a repair above 64 KiB kept itself and all later ones out of every long catch-up. | The new limit on a share's length left the share empty. | `large-repairs-in-long-catch-ups` | Fixed in 4e602fb |

The cases of findings 17 and 18 fail on 937b9b9 and pass on its child b5e292a. Findings 21 and 23 came from campaigns,
and 20 and 24 from reading. None lost a transaction or broke atomicity or causal order.

For finding 20 my first guess was a *stalled* catch-up. That case passes: the flag is global, so the holder's own last
step clears it. Only a running catch-up sets it again. For finding 23, a replay of the kept directories showed
`held_back_count` rising as the archive's `unarchived_count` fell, and steps as soon as few repairs were left.

`repair-shares-after-empty-archive` failed once in its set-up: the reader had all repairs, and the archive no receipt
for 144. The audit's proxy closes as soon as the dialer reports completion, which can discard the receipt, and no promise
covers that message. That meeting now has a direct connection, with the same assertions and timeout, and `lost-receipt`
discards a receipt on purpose. The engine's maintainer, also a model, reviewed the replacement.

### Result

Each command ran once, on a release build and a loaded machine.

| commit | `audit/run.py` | passed | failed | acknowledged transactions | reads | complete, cut meetings |
|---|---|--:|--:|--:|--:|--:|
| b5e292a | `--long --jobs 6`, before the new checks | 81 | 4 (21, 23 twice, and the set-up above) | 159,179 | 130,660 | 3,663, 2,144 |
| b5e292a | The nine campaigns without a backlog, `--seed 7001 --seed-count 8 --duration-s 25` | 72 | 0 | 96,654 | 129,652 | 4,321, 2,226 |
| b5e292a | Upgrades from 0.2.0, `--seed 101 --duration-s 15` | 16 | 0 | 43,452 | 29,521 | 743, 390 |
| b5e292a | The same from 0.1.0 | 16 | 0 | 44,280 | 30,086 | 812, 427 |
| 844be72 | `--long --jobs 7 --seed 4` | 117 | 1 (24) | 277,687 | 229,237 | 6,750, 4,021 |
| 4e602fb | `damage` and four campaigns with a backlog, `--seed 9001 --seed-count 6 --duration-s 20` | 30 | 0 | 186,916 | 108,447 | 2,354, 1,906 |
| **272a4e1** | `--long --jobs 6` | 118 | 0 | 261,629 | 209,584 | 6,236, 3,680 |
| **272a4e1** | Every campaign and both upgrade cases from 0.2.0, `--seed 201 --seed-count 2 --duration-s 15` | 32 | 0 | 116,027 | 85,806 | 2,152, 1,496 |
| **272a4e1** | The same from 0.1.0 | 32 | 0 | 115,862 | 85,939 | 2,363, 1,544 |

272a4e1 has the last engine change. Its 118 are 60 campaigns and 58 cases; the two upgrade cases ran in the last two rows.
They had 4,457 joins, 4,506 leaves, 1,194 restarts, 694 pauses, 709 clock jumps, 1,644 compactions, 235 backups or
restores, 195 emptied disks, 82 damaged files, 77 disks filled or freed, and 60 coalesced steps. The acceptance suite
passed 60 of 60 cases on each of the seeds 1, 2 and 3.

[docs/tools.md](../../docs/internals/tools.md#not-covered-by-the-audit) lists what the audit leaves to other checks. Nor does it reach the
limit of 4,096 sessions or the systemd unit.

A third pass added `carried-join-requests`, `sessions-per-peer` and `closed-sync-request`, which each passed 20 of 20 runs
on 272a4e1 and two cores, and found two limits that the docs misstated, in one trial each:

| | finding | cause |
|--:|---|---|
| 25 | A node with 4,095 sessions had 4,103 after eight overlapping handshakes, and 4,104 after it dialed. The stated maximum was 4,096. | The count is checked only when a TCP connection is accepted. |
| 26 | Of 20 joins across two relays, each with its own holder, 16 completed in the first round trip and the rest in the second. | For joiners more than one hop away, a relay carries snapshots of at most 16 distinct cuts. Only the limit of 32 requests was stated. |

Both are deliberate bounds on resources, so the docs now state them as they are.

## Audit of release 0.4.0

A model that wrote none of the engine audited the rewritten sessions, move rules, write-offs and clocks. Every earlier campaign ended with a
meeting between each tablet and an archive, and judged a conflicted task only at the end. Those two gaps had hidden the worst faults of 0.3.0.

| promise | source | check |
|---|---|---|
| Every holder gets a transaction with no direct meeting with an archive: after retention, eviction, a new gateway, a lost archive disk or a write-off | requirements | The five `gateways*` campaigns over 14 simulated days; `chains` |
| Metering delays by one round trip at most, and never prevents delivery | requirements | Round trips under load within those campaigns; `chains` |
| One copy with every edit, in the step of the conflict; no value that an applied write overwrote; a withheld task is listed as pending | requirements | `audit/tasks.py`, in every read of every campaign |
| Items with a reused id converge | requirements | Final state, for equality only |
| A write-off leaves devices equal, and keeps other devices' additions | requirements | `gateways-write-off` |
| A `request_id` applies once; a cursor names one state | requirements | All campaigns, as before |
| No promise depends on a clock; the later edit wins once clocks are right | requirements | Clock faults; `order-after-clock-correction` |
| `current_as_of_s` is true, and advances | requirements | Each tablet's read against the archives' reads before that time; the last day |
| A meeting's result and a gateway's status say what still waits | requirements | One manual trial, also with an archive whose clock was 30 days ahead. All values were right. |
| A state transfer survives cuts and restarts, and continues at another archive or a gateway | requirements | `changing-peers`. By hand: 124 kB uncut, 129 kB in four windows at either peer, 169 kB if both sides are killed after each. |
| Directories of 0.3.0 keep unsent transactions and open conflicts | requirements | Every campaign with `--previous-binary`. Some tablets return 9 days later. |

Not checked here: the bytes that a departed task leaves, how long tasks stay pending, the console, power loss, and fleets above 11 nodes.

### Findings

| | finding | cause | state |
|--:|---|---|---|
| 27 | Behind a gateway and a courier, a tablet stayed stale for good after 9 days without meetings, an eviction at the courier, or a new courier. Every meeting was `complete`. | Only the relay next to the archive learned that history had expired. | Fixed in a264d8d and 2b2bd86, but see 28 |
| 28 | Delivery can take more than one round trip: 2 over five relays with no fault, where it had stalled, and up to 4 where a relay lacks the history. | A tablet must first notice that it lags, and ask. | **Open**, and stated in the guarantees. The audit asserts those bounds, and 1 through a single gateway. |
| 29 | With the archive out of reach for 9 days, a holder's archived edit never passed a metered relay. | A relay without a recent archive keeps no boards. | Now a delay of days, stated in the guarantees |
| 30 | Joins and stale tablets behind a courier waited 2 days, whatever the number of round trips. | The gateway kept a crew mate's snapshot, whose gap the courier could not fill. | Fixed in 2b2bd86 |
| 31 | An emptied tablet behind a courier stayed joining for 3 days (1 of 36 runs). | Its new request had a lower version than the one from before the loss. | Fixed in 5168bf3 |
| 32 | After a write-off, a task stayed pending on every device. | A surviving move listed a field whose value was lost. | Fixed in fc981b3 |
| 33 | After a write-off, two tablets wrote 8 repairs at each flush without end. | Not traced | Seen once, before 4bbaf6e |
| 34 | A tablet showed a task twice. | A task that returned to the expired slot of its create counted as never moved. | Fixed in f747b12 |
| 35 | After new snapshots, a tablet showed a moved task without two edits that it had applied. | The repair started from a slot that the snapshot omitted. | Fixed in 5ee3ba4 |
| 36 | A tablet showed a late copy without edits that it had applied, in about one run of four. | It had removed the expired slot. | Fixed in 8dabab7: no slot is removed |
| 37 | An archive showed a task twice and did not repair it; devices with equal transactions ended different; a deleted task of 0.3.0 returned without its edits. | Late operations on expired slots | Fixed in 8dabab7: no slot is removed |
| 38 | A task of 0.3.0 shows twice, or without an applied edit, if its conflict passes through a board that the tablet does not store (15 of 18 upgrade runs). | It has no birth, so only location keys link its slots. | Fixed: the outdated copy is pending ([upgraded-tasks.md](upgraded-tasks.md)). |
| 39 | A complete Wi-Fi meeting brought half of an archive's repairs. | Fast and closing sessions counted when repairs were divided. | Fixed |
| 40 | A staged transfer starts over at an archive that lags behind the other one (46 windows). | That archive lacks entries that the tablet knows to be archived, so it does not wait for them. | **Open**; it costs only bytes |
| 41 | An emptied archive did not refill through a gateway whose budget of 600 kB was full. Four more round trips and a day changed nothing. One run, by the maintainer of expiry. | Entries that the archive had again were not evicted ([relay-budget.md](relay-budget.md)). | Fixed in 5197110, but see 50 |
| 42 | A courier at 661 kB of a budget of 600 kB did not serve a stale tablet in 8 round trips. It did after all nodes restarted. | It asked for no history until its next eviction. | Fixed in 5197110 |
| 43 | A tablet keeps showing a losing copy after it has applied a move of another copy to a board that it does not store. | It waits for the repair. Hiding the copy at once was built, and breaks the regression case `permanent_duplicate`. | Fixed: that copy is pending ([upgraded-tasks.md](upgraded-tasks.md)). |
| 44 | A tablet that was restored from a backup of 0.3.0 showed a task without an applied edit in one read, although it stored every board involved. The next read was right. | The node published the migrated state before its first flush had repaired it. One of 46 upgrade runs. | Fixed; `upgraded-tasks` |
| 45 | Two tablets behind a courier still reported `needs_snapshots` after 8 round trips, although their boards equalled the archive's. | As for 42; `gateways-tablet-loss`, seed 2 | Fixed in 5197110 |

Wrong guesses of the audit itself: it reported a delete that beat a later move, which the rules allow once the delete has expired, and a written-off
transaction whose state went back, which is that of its reissue.

Two cases were replaced. `holder-repairs-without-archive` had one reader of both destinations, which now repairs the conflict itself. It has a reader for each,
with the same assertions. `coalesced-steps` has twice the transactions, since each state transfer needs 4,096 that remain.

### Review of the fleet checker

Its rules for round trips are a fair reading of "one round trip of the chain", but weaker in four ways, which [its entry](round-trip-check.md) lists:
only archives answer, a join voids the answer for all boards, the bound is tested only at the end of some seeds, and a gateway owes nothing unless the state
of every board fits in three quarters of its budget. The last was fitted to the engine after a seed failed. The checker passed findings 27 and 28 on 100 seeds.
Its rules 13 and 14, on refills and write-offs, only follow what a device can know. Its rules for items are stricter, apart from outcomes that changed on purpose.

### Review of the changed tests

The tests in `tests/meetings`, `tests/model` and `tests/items` are as strict as before, or follow a rule that changed on purpose. The deleted codec tests have
counterparts in `codec/tests/transfers.rs`. The exceptions:

| test | change | verdict |
|---|---|---|
| `a_tablet_enrolled_after_expiry_relays_its_neighborhood` | Its byte limit is 7 B higher. | Accepted: it still excludes a request. |
| `a_short_window_brings_the_boards_of_a_tablet_…` | The two tablets share a board, instead of only a terminal. | Weaker, since that feature of 0.3.0 is gone |
| `a_crew_downloads_its_boards_in_one_response` | It no longer checked that a mate which does not dial can be served. | An assertion was added. |
| `tests/meetings/links.rs` | Wi-Fi links run at Wi-Fi's rate. | Accepted: the class of a link is now measured. |
| `repair_model.rs` | The two faulty repair rules and the comparison with 0.1's repair sizes are gone. | Mutants replace the former. |

### Result

| commit | `audit/run.py` | passed | failed | acknowledged transactions | reads |
|---|---|--:|--:|--:|--:|
| 10607bf | The quick mode | 66 | 0 | 6,324 | 8,906 |
| 10607bf | `--upgrades only` from 0.3.0 | 13 | 0 | 11,101 | 15,212 |
| 10607bf | The five `gateways*` campaigns, `--seed 11 --seed-count 4` | 20 | 0 | 19,542 | 28,155 |
| 10607bf | Three of them from 0.3.0, `--seed 2 --seed-count 3` | 8 | 1 (42) | 8,977 | 12,802 |
| 10607bf | `changing-peers`, `crew-coalescing` | 2 | 0 | 10,854 | 3,446 |
| 836bb18 | The quick mode | 65 | 0 | 5,953 | 8,106 |
| 836bb18 | `--upgrades only` | 11 | 1 (44) | 11,485 | 15,182 |
| 836bb18 | `archive-loss`, `damage` and `tablet-loss` from 0.3.0, `--seed-count 4` | 12 | 0 | 19,739 | 26,261 |
| 836bb18 | The five `gateways*` campaigns, `--seed 21 --seed-count 2` | 9 | 1 (below) | 10,865 | 14,965 |
| be0b56e | Four `gateways*` campaigns, `--seed-count 2`, and `chains` | 11 | 1 (45) | 9,451 | 13,056 |

The second failure of 836bb18 was a board whose age lay 1.65 s before a restore of the archive, and which lacked what the restore had removed. An archive rounds an age down by up to
2 s, and the check allowed for 1 s. It now allows 2 s, which matters only across a disk loss. The [second audit](#review-of-changed-tests-and-checkers) reviewed that change and the two replaced cases.

Of 70 deliveries under load on 10607bf, 63 took at most one round trip, 6 took two and 1 took three. The other slow checks last ran just after the new sessions landed, and passed.

## Second audit of release 0.4.0

Another model that wrote none of the engine listed the promises of the requirements and the manual again, and read the engine's changes since a9ed2ea.
These promises had no check on real nodes:

| promise | source | new check |
|---|---|---|
| Delivery also where snapshots or a refill exceed a relay's room, while writes go on | requirements; guarantees | `gateways-small-budget`, `gateways-small-budget-tablet-loss`. Their limits of 16 and 24 round trips were set before the first run. |
| A transfer that several tablets share keeps every promise, although each subtracts its own entries | requirements | `shared-transfers`. Its first three runs had 47 shared transfers. |
| A gateway serves a long catch-up, and a join on boards with hundreds of writers stays causal | requirements | `gateways-backlog` |
| An upload that names tasks by hashes arrives whole, also at a restored or emptied archive | codec | Every second task now has a random id. Before, only one id of a stream was hashed. |
| Upgrades *under load*, weeks apart, and with a crash in the migration | requirements | Nodes are upgraded one by one while the clients write. Before, the clients paused and all nodes changed at once. |
| A repeated `request_id` returns the first result, whatever the disk | api | `repeated-request-on-full-disk` |
| Tasks of 0.3.0 keep the rules for moves on a full disk, and with a reused id | requirements | `upgrade-on-full-disk`, `upgraded-task-with-reused-id` |

`partial-coalescing` was added for the path compression that landed meanwhile. The three cases fail on the commits before their fixes. My first `shared-transfers` never ended: 16 readers wrote 120 kB between two windows of 30 kB. That was the scenario's fault, and its later meetings are uncut.

### Findings

| | finding | cause | state |
|--:|---|---|---|
| 46 | Behind two relays of 250 kB, a stale tablet with 9 kB of boards stayed stale for 16 round trips while writes went on. One round trip without writes, after a restart, cured it. `gateways-small-budget`, seed 502, at fdcdd52 | A stale crew mate's snapshots displaced later ones, and the tablet replaced only its oldest ([relay-budget.md](relay-budget.md)). | Fixed in 0ad4926 |
| 47 | A repeated `request_id` of a saved transaction was refused with `storage_full`, which tells the client that nothing was saved. 0.3.0 does the same. `disk-full` from 0.3.0, seed 501 | Each write of a group commit got the result of its flush. | Fixed in 89a4053 |
| 48 | After two concurrent moves, a task of 0.3.0 stayed on two boards of an archive, with no conflict listed. The manual stated that as a limit. | One destination had held another item with that id, so that move gave the task a birth. | Fixed in c5a950d, but see 51 |
| 49 | After an upgrade on a full disk, moved tasks showed without their stranded edits. | The flush of finding 44 failed, and the migrated state was published. | Fixed in c5a950d |
| 50 | An emptied archive never refilled through relays of 250 kB, also after all nodes restarted. `gateways-small-budget`, seed 513, at fdcdd52 | Probably trimmed entries, which a relay kept for the refill. | Fixed in de206ad: the kept directories refill in 5 round trips. |
| 51 | As 48, if both moves give the task a birth, from two different boards. | Nothing joined two births. | Fixed in 24721fe. The lost move is reported with `winner` `null`. |
| 52 | Two stale tablets behind one gateway of 600 kB, with 410 kB of boards, stayed stale for good. `gateways-backlog`, seed 571, at 96637a2 | Their own old snapshots counted as the latest, and filled the gateway. | Fixed in c9a5961: the kept directories are current after one round trip. |
| 53 | An emptied tablet behind a gateway and a courier was still joining after four round trips. A fifth, after a restart, ended that. `gateways-tablet-loss` from 0.3.0, seed 583, at 767512b | It noticed only in the fourth that it needed snapshots. | **Open**. The guarantees now say "usually"; the audit's limit is still four. |
| 54 | Three tablets behind a gateway of 600 kB stayed stale through the 8 final round trips, which take seconds. A restart cured it. `gateways-archive-loss` from 0.3.0, seed 931, at d592463 | Probably `undelivered_bytes`, which only an eviction recounts, left no room for snapshots. A directed trial with a gateway over its budget stalled in the same way, until the next eviction. | Fixed in 38d69c3: that trial passes. |
| 55 | Two consecutive windows showed nothing new, in the quick mode and in 1 of 6 diagnostic runs at a load of 115. 42 later trials did not. `repair-backlog-in-windows`, at d592463 | Not traced. The status just afterwards had the second window's repairs, so its step appeared after the meeting's response. | Probably fixed in 61137b5; one run since |
| 56 | A tablet panicked in `group_by_cut` just after its upgrade, and at every later start, also on d592463. `live-mesh` from 0.3.0, seed 1031, at bd89ad0 | A staged piece names an origin that is missing. Probably `OriginIds` keeps the id of an origin that the replay has dropped; not tested. | Fixed in 6fce345, with a unit test of that cause, and for a second one: a replayed leave can get a later stamp, and so another origin id. The directory was already converted, so neither cause is confirmed. 12 upgrade runs pass since, which the fix's author ran. |
| 57 | After a write-off, a task of 0.3.0 stayed pending on the archive and the tablets, waiting for its own board. `gateways-write-off` from 0.3.0, seed 1041, at bd89ad0 | A move of 0.3.0 had left the value on its source, so it did not count as lost, and no repair took it from there. | Fixed in bdc1654: the kept archive shows the task with that value. |

### Review of changed tests and checkers

Changes before a9ed2ea that nobody else had reviewed:

| test | change | verdict |
|---|---|---|
| `holder-repairs-without-archive` | One reader for each destination | As strict. One reader of both would repair the conflict itself, and so pass without the holder. |
| `coalesced-steps` | Twice the transactions | As strict. It still requires four state transfers, on more data. |
| The audit's ages | 2 s instead of 1 s | Accepted. The time is cut to whole seconds, and `find_age` subtracts one more. The wider window only adds later reads of the archive, which show less only after a disk loss. |
| `carried-join-requests` | 128 instead of 32 | Stricter: more requests must be served, and the farther ones still must not be. |
| The standby link's bytes | 1,000 instead of 300 | **Weaker**, and accepted. The link carries 657 B, and a second download of the 20 edits would take about 2,000 B or more. A second download of up to three would pass. |
| The courier's bytes | 140 to 200 kB instead of 170 to 300 kB | As strict. The range is narrower, and excludes the 70 kB of a metered link. It does not show that every entry arrived; `tests/node/couriers.rs` now does. |
| The takeover time | Two more round trips | **Weaker** by 1.4 s, because the engine was made slower by that much. The limit of 6.4 s is still "a few silent seconds", and below the target of 10 s. |

Changes since a9ed2ea. No test was deleted; one moved to `tests/items/upgrades.rs`, and `run_seeds` to `tests/support`.

| test or checker | change | verdict |
|---|---|---|
| `tests/meetings/random_chains.rs` | Writes during delivery have 20 B instead of 1,000 B, changed after failures | It was **weaker**, and capacity was no excuse: finding 46 was of that kind. At de206ad, 3 of 600 new seeds failed with 20 B and 4 with 1,000 B. 0ad4926 restored 1,000 B. The test passes its 300 default seeds, and about 1 in 1,000 others exceeds its 40 round trips. |
| `audit/tasks.py` | The exceptions for findings 38 and 43 are gone. A losing copy may be pending if a board of its moves is not stored. | Stricter: such a copy was accepted as an item. A task of 0.3.0 may still be listed twice, once as pending, as the manual says. |
| `merged-item-above-frame-limit` | Requires the repair | Stricter |
| `tests/items/repair_model.rs` | Judges tasks without a birth on every device, and losing copies; two more workloads | Stricter. Its exemptions concern only what it did not judge before. With reused ids across an upgrade it checks only equality, so it passed findings 48 and 51; `upgraded-task-with-reused-id` does not. |
| `tests/items/network.rs` | 16 nested repairs instead of 4 | **Weaker** as a bound, and accepted: it follows the engine's `MAX_ROUND_COUNT`, and still catches repairs that do not end. |
| `a_tablet_beyond_a_courier_gets_history_…` | Two round trips instead of three | Stricter |
| The fleet checker: a meeting whose first device is down | Now counts for the others | Stricter |
| The fleet checker's rules 16 to 19 | Holders answer; only a completed join voids an answer; only reachable tablets' boards must fit; lateness is measured at each meeting | Stricter in all four. But a late delivery fails only `--deadlines`, which CI does not pass and 5 of 600 seeds fail, so the required one round trip is measured and not enforced. A relay without room for all its tablets' boards still owes nothing. |
| `fleet generate`'s final phase | Four rounds instead of two above 100 tablets | **Weaker**: settling and final delivery get twice the meetings, so "settled" is not comparable with earlier runs. The campaigns' small fleets are unchanged. |
| The simulator's forks | Merge at once on links that are not shared | Closer to a real archive; no check changes. |
| `.ci/run` | Runs every regression case but `links/distinct_source_ips`, and fails on any unreached path | Stricter. That case never ran in CI. Its replacement asserts that a catch-up passes relay data, but not that it takes equally long. |
| `an_archive_that_lacks_the_slots_…` | Asserts the fallback's path and equal boards, instead of a byte count | As strict |
| The fleet report's `converged_device_count` | New | It replaces no check. |
| `snapshots_give_way_to_unarchived_entries` | Three round trips without an eviction before the join | Stricter for the join. It no longer asserts the crew's delivery or the budget after each round trip; the other tests of that file do. |
| The console's test with 600 boards | Creates them in batches of 50, changed after a failure under load | **Weaker** in its set-up: nothing now opens 600 API connections at once. The API states that it may close such connections, and the assertions are unchanged. |
| Mutants, frozen frames, the codec's hash | Follow the code | No change in strictness |

Nobody else has reviewed this audit's changes to existing campaigns: the random ids, and the upgrade of one node after another, during which a meeting of two releases may be rejected.

### Review of the manual

| statement | outcome |
|---|---|
| A task of 0.3.0 can stay on two boards | Fixed (48, 51) |
| A `request_id` from after a backup is forgotten; the relay budget is "the most" that a device stores (990 kB at a budget of 250 kB, until the next eviction); capacity without "one board must fit" | The manual was corrected. |
| Two items of 0.3.0 with one id merge; a lost move has `winner` `null` although no delete won; a fast clock's date can beat a later offline edit | Still wrong results that the manual lists, against the requirements |
| Metering takes up to four round trips, or more, and days without an archive | Still stated, against the required one round trip |
| An archive's hold-back has no bound; after its disk loss, a repair that follows a lost one stays held back until a write-off | Still stated |
| A board with an item above 16 MiB cannot be joined | A limit, not a wrong result |

### Result

On the frozen binary, d592463, on a loaded machine. Each command ran once.

| `audit/run.py` | passed | failed | acknowledged transactions | reads |
|---|--:|--:|--:|--:|
| The quick mode, with `chains`, `--seed 901` | 66 | 1 (55) | 6,306 | 8,629 |
| The seven `gateways*` campaigns without a backlog, seeds 911 to 916 and 951 to 954 | 70 | 0 | 75,394 | 107,386 |
| `gateways-backlog`, `shared-transfers` and `partial-coalescing`, seeds 921 and 922 | 6 | 0 | 45,409 | 15,176 |
| `coalescing`, `changing-peers`, `crew-coalescing` and `catch-up-joins`, seed 961 | 4 | 0 | 21,545 | 6,927 |
| `--upgrades only` from 0.3.0, seeds 931 and 932 | 26 | 1 (54) | 29,816 | 40,470 |
| Those seven from 0.3.0, seeds 941 and 942 | 14 | 0 | 20,666 | 29,013 |

No run reported a wrong read or a lost transaction, and one stalled. The counts cover the runs that passed. They had 304 upgrades under load and 19 shared transfers.
`gateways-archive-loss` passed all 11 runs without an upgrade, and is now in the quick mode.

Not run on that binary: the ten slow cases, `coalesced-steps`, `crew-windows` and `long-refills`. Not checked at all: power loss, the console, and fleets above 19 nodes.

After the fixes of 54 and 55, on bd89ad0 without link-time optimization:

| `audit/run.py` | passed | failed | acknowledged transactions | reads |
|---|--:|--:|--:|--:|
| The quick mode, `--seed 1001` | 67 | 0 | 7,059 | 9,521 |
| The seven `gateways*` campaigns, seeds 1011 to 1014 | 28 | 0 | 30,860 | 43,608 |
| `gateways-backlog` and `shared-transfers`, seed 1021 | 2 | 0 | 13,073 | 5,027 |
| `--upgrades only` from 0.3.0, seed 1031 | 15 | 1 (56) | 16,248 | 21,886 |
| Those seven from 0.3.0, seed 1041 | 6 | 1 (57) | 11,311 | 15,874 |

Without an upgrade, no run had a violation or a stall. Both failures are upgrades, and one of them leaves a tablet unavailable.

## Audit of release 0.6.0

A model that changed no engine code listed the promises from the brief and the manual, and wrote a new recorder and checker that share nothing with `audit/`.

### Method

Each run has 15 real nodes for 120 s: two archives, two gateways, three crews of three in live chains, a tablet that has only single meetings, and one that has only bundles.
Uplinks have 600 ms and 40 kB/s. Twelve clients read and commit three times a second. About every 1.5 s, a node or a link gets a fault. The fleet then has 300 s to settle.

Each transaction adds 1 to its writer's counter on every board that it touches, so a read names the transactions that it shows. Its causal past is all that its node had shown.
A restore starts a new writer. The checker reads only the record, and reported each of eight corruptions of a valid one.

| promise | source | check |
|---|---|---|
| Saved, and applied once | guarantees | Every acknowledged transaction is in the final state. A restore may discard one only if it follows the backup, was not `archived`, and no surviving disk has shown it. |
| Atomic and causal; what was shown stays shown; joins | guarantees | Every read, query and event, against the causal past of all that its node or stream has shown |
| Convergent | guarantees | Equal final boards, and nothing joining, held back or unarchived |
| Available | guarantees | A failed request needs a refusal that its content explains, or a fault of its node at that time. |
| A task is shown once, and with no overwritten value; the later write wins | items | Every read; the final board and value of 40 contended tasks |
| A repeated `request_id` returns the first id; a cancelled write has no effect | api | A tenth of the writes are repeated. Each lost response is repeated or resolved. |
| Generated ids differ | items | All created items, across restarts and restores |
| A complete meeting, or a fresh bundle, brings all that the archive showed | api, bundles | Reads before and after |
| A truncated bundle is refused, and an old one takes no board back | bundles | Random imports of both |
| A live query's events hold whole transactions, and give the rows of a new query | queries | Four replayed streams |
| An alert has its text, follows those that its sender had listed, stays listed, and reaches all holders with its acknowledgements | alerts | Every list; the final lists |
| An attachment stays, reaches both archives and its requesters, and has its bytes | attachments | Every download; the final states |
| A restricted board needs the grant, and a withdrawal hides it | restricted boards | Every read; one withdrawal in each run; a search for a secret in the files of the other nodes |
| Followers store exactly their assignment | assignments | The final replica sets |
| A backup of a running node has all that was acknowledged | deployment | The reads after each restore |

Not checked by the record: wrong clocks, closings, deletes, write-offs, upgrades, the change stream, history, limits, the loss of all archives, and every speed. Power losses are simulated: each file returns to its last sync.

### Result

| engine | runs | without a finding | transactions | reads and events | alerts | attachments | joins and leaves | faults and backups |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| f25fe0c2, seeds 6101 to 6106 | 6 | 4 | 23,982 | 54,668 | 1,092 | 336 | 496 | 530 |
| 246c5def, seeds 6101 and 6201 to 6207 | 8 | 6 | 30,054 | 67,060 | 1,472 | 448 | 599 | 647 |
| 02bd9024, the release; seeds 6207, 6301 and 6302 | 3 | 2 | 12,174 | 29,167 | 554 | 163 | 233 | 262 |

No run lost a transaction, or had a read that broke atomicity or causal order. Seed 6103 showed finding 63, seed 6203 finding 65, and seed 6207 finding 62, which its repetition no longer has.
The last three runs had only 100 s to settle. In seed 6301 a live tablet then still held back 153 entries, and it and its relay lacked acknowledgements of alerts. That may be finding 65 again, and is not traced.
The first run of seed 6101 failed by an error of the check: it required a tablet to keep an attachment that it had read, and that its full disk had then evicted. Such a tablet now asks again, and must get it.

### Findings

| | finding | cause | found by | state |
|--:|---|---|---|---|
| 58 | An embedded node confirmed an attachment that the next node on its directory lacked. | A shutdown did not wait for the call. | Python threads across restarts | Fixed |
| 59 | After an upgrade from 0.3.0, a tablet showed its edit on another task with the same id. | It chose the later arrival, and translation the later create. | Restarts in regression cases | Fixed |
| 60 | That state stayed while the tablet or its relay restarted between meetings. | The awaited translations were not stored. | The same | Fixed |
| 61 | Stale tablets got no snapshots through a relay that restarted between meetings. | The rejected snapshot was not stored. | The same | Fixed |
| 62 | After a withdrawal, a stream of alerts got `U+FFFD` as the text, and never the real one. | The alert precedes the statement with its key. | The record | Fixed |
| 63 | A requested attachment did not arrive in a live session after a full disk. | An offer without room is not tried again. | The record | Open |
| 64 | A follower does not join a board that was reopened and then assigned. | It knows only the closing, and an uplink does not bring the reopening, even with `names`. | Random assignments | Open |
| 65 | A live tablet behind a relay and a restored gateway held back 76 entries for 300 s. | Unknown. The relay was current, and lacked one of the tablet's boards. | The record, once | Open |

**What found the most** was to run about 540 regression cases with a clean restart of both nodes after every meeting. It was meant for the stored filters of compressed slots, and found state that no restart kept.
Three cut meetings before each meeting found nothing new in 521 cases.

**Wrong guesses.** I expected errors in the newest mechanisms, and read those first. These attacks found none:

| target | attack |
|---|---|
| Compressed slots, and the key that skips their examination | 450 random histories with clean restarts |
| The parallel apply | Two runs on 1,200 boards, with kills during refills |
| Coding against the upload | 11 shift changes with extreme ids and values |
| An archive's replay with gaps | 405 random retries, each against an undamaged archive |
| Redials and Fast Open | Two runs on the kernel's TCP with silent links and new addresses: 216 redials. The kernel had no `netem`, so only full queues lost packets. |
| Discovery | 42 rounds of moves between two bridges, and restarts. The slowest took 96 s, while two tablets kept dead sessions that nobody had reported with a network change. |

Two runs of a node within one second repeated generated ids, as the manual allows, and those creates were refused. The console and the Kotlin wrapper were only read.

### Review of the changed tests

| test | change | verdict |
|---|---|---|
| `audit/tasks.py` | A task of 0.3.0 may be pending for an expired value, like any other | Weaker, and accepted: it is the documented outcome, and the final state allows no pending task. |
| `audit/history.py` | The same on an archive that was damaged | **Weaker.** The excuse lasts for the rest of the run, so only a regression case and the item model still cover b53182ac. |
| `a_stale_tablet_gives_a_small_relay_no_snapshots_…` | A budget of 16 MiB | Accepted. It had asserted a stall that is fixed, and two new tests cover the default budget. |
| `joined_board_on_damaged_full_disk` | Fills the disk again before the refused write | As strict. It also requires that an acknowledged write survives a kill. |
