# Promise audit

## Problem

The acceptance suite and the engine's own model tests passed. Neither ran real nodes with short retention,
small relay budgets, replaced archives, write-offs, or snapshots that need several windows. A model
that wrote none of the engine listed the promises, wrote `audit/`, and read the core and the node's
writer and recovery. [docs/audit.md](../docs/audit.md) describes the program.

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
