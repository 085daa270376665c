# The audit's campaigns and cases

As of release 0.5.0. [Test tools](../../docs/internals/tools.md) has the commands.

## Audit campaigns

Six tablets and up to two archives get random relay budgets, from 0 to 256 MiB, and retention periods, from
1 second to 7 days. Clients edit, move, delete and re-create items, and join and leave boards. Meetings are
fast or slow, and about half have a byte limit at which they are cut. Every campaign has crashes, clean
stops, pauses, clock jumps and compactions.

| campaign | adds |
|---|---|
| `compaction` | One archive. |
| `no-archive` | No archive, so tablets repair conflicts themselves. |
| `archive-loss`, `two-archives` | The only archive, or one of two, is restored from a backup or emptied. |
| `tablet-loss` | Three tablets are restored or emptied. |
| `damage` | Bits are flipped in the databases of an archive and two tablets, or the files are truncated. |
| `disk-full` | Their file systems fill up. It is skipped unless `unshare` can create a mount namespace. |
| `live-mesh` | Only `--peer` sessions: two camps on fast links, with slow links to the archives. |
| `live-archive-loss` | The same, and one archive is restored or emptied. |
| `mixed-releases` | Two tablets and a relay keep the previous release to the end, and meet only upgraded devices. |
| `lifecycle` | Boards are created, closed and reopened under load, with more deletes and long tasks that share one id. After eight days a new archive meets the tablets before it meets the other archive. |
| `revocation-and-damage` | A revoked tablet dials each device whose files have just been damaged. |
| `repeated-requests` | Restored tablets repeat requests that their backup lacks. Each archived one must count once in the end, and no other more than once. |
| `coalescing` | Four tablets first catch up on about 5,000 transactions of 270 writers, in windows of 30 kB and with edits between them. One resumes a state transfer, one does so while the archive crashes, one crashes itself, and one also meets an author. |
| `partial-coalescing` | The same for tablets with three of the six boards, so that most tasks pass through boards that they do not store. |
| `coalesced-steps` | The same with 420 MB of entries, so that one catch-up has several state transfers. |
| `changing-peers` | Each window is at another archive or a gateway, after a crash of either side. |
| `crew-windows`, `crew-coalescing` | The same four share a fast network, so one downloads for all: in such windows, or in one meeting whose state transfer it passes on. |
| `long-refills` | After such a catch-up on over 10 MB of entries, one of two archives is restored or emptied. |
| `shared-transfers` | Four crews of four, with conflicting edits, dial an archive that has one core and keeps being paused, so that it shares one transfer. Some write meanwhile, and some are cut. |
| `catch-up-joins` | The four catch up with `--no-coalescing` on throttled links, and meanwhile join, leave, write and meet each other. |

In the following campaigns **no tablet ever meets an archive**. Two camps of three tablets have a gateway each. One gateway has a
metered uplink, and the other only a courier. All clocks pass 14 days, on 9 of which a tablet or a whole camp meets no relay.
Links also stall in one direction, and some relays have a budget of 600 kB.

| campaign | adds |
|---|---|
| `gateways` | Gateways and the courier are restored or emptied. |
| `gateways-tablet-loss`, `gateways-archive-loss` | Three tablets, or the only archive, are restored or emptied. |
| `gateways-write-off` | An author is emptied and the archive restored. The archive then writes off all that it lists as missing. |
| `gateways-live` | Only `--peer` and `--metered-peer` sessions, with two archives and no courier. One archive is restored or emptied. |
| `gateways-mixed-releases` | One gateway, the courier and a tablet of the other camp keep the previous release to the end. |
| `gateways-small-budget`, `gateways-small-budget-tablet-loss` | Every relay has 250 kB, about five round trips' writes. The archive, or three tablets, are restored or emptied. A delivery may take 16 round trips. |
| `gateways-backlog` | First 5,400 transactions of 270 writers pass through a gateway, where three tablets catch up in windows. The later joins are on boards with that many writers. |

Of these, the quick mode runs `gateways`, `gateways-archive-loss` and `gateways-mixed-releases`. It omits the campaigns with a backlog, and the slowest cases.
With `--previous-binary`, each campaign first runs on that release. One node after another is then killed while the clients write, and continues on
`--binary` with the same directory and the same record. Half are killed again around their migration, and the absent tablets are upgraded a week later.
After a backlog all are upgraded at once. The upgrade cases need that option, and are skipped if they are
about another release. `--upgrades only` runs just the campaigns and those cases, and `--upgrades omit` leaves the cases out.

Each transaction adds its own bit to a counter on every board that it touches, so each read reveals exactly
which transactions each board shows.

| checked | how |
|---|---|
| Atomic, causal, joins | Every read shows, on all its boards, what it shows on any, their causal past, and all that the device showed or wrote before. |
| Saved | The final state has every acknowledged transaction, except those that were unarchived when their author's disk was replaced. No read shows a refused one. |
| Convergent | All holders end with equal boards. Each task has the board and the field of a write that no other follows, and a delete that any read showed to have lost does not win. Idle days then change nothing. |
| Tasks | No read shows a task twice, on a board that it has left, or with a value that an applied write overwrote. None is missing, and none is pending on a device that stores every board. If a board of the conflict is not stored, a losing copy may be listed as pending, and for a task from before 0.4 also beside the winning one. |
| Round trips | On some days the faults stop while the clients write, and the chains make round trips. After the [stated number](../../docs/reference/guarantees.md#conditions), every tablet must show all that the archive did before them. The summary counts how many each delivery took. |
| Ages | A board has all that an archive showed before its `current_as_of_s`, and at the end that time is of the same day. |
| Available | Every request to a running node succeeds, or has an error code that the situation allows. |
| Change stream | The events between two reads explain exactly their difference. |
| `request_id` | A request that a crash interrupts is sent again, and old ones are repeated. Each applies once. |
| Transaction states | They never go back, and every transaction ends as archived. |
| Sessions | No log reports a panic, a protocol violation or a frame that cannot be decoded. |

A device whose files were damaged may show an older state, so its reads are not compared with its earlier
ones, and its request ids from before the damage are not repeated. After a write-off, reads are checked only for counts. The final state must also have whole transactions, and each task on one board.

## Scripted cases

Each module of `audit/cases/` covers one group of promises. `--help` lists the cases.

| module | promises |
|---|---|
| `archives` | An archive's own entry is `archived` only with a second copy. A lost receipt is repeated. A cut refill holds nothing back. |
| `chains` | Chains of up to five relays deliver, also after an eviction, a new relay or the retention period, and without an archive. Through one gateway that takes one round trip. |
| `clocks` | No promise depends on a clock, and later edits win again after a correction. |
| `durability` | A commit is synced before its response, as traced by `strace` (skipped without it). It survives a crash around a checkpoint. A data directory is private and has one user. |
| `joins` | A join completes beside, within and after a catch-up, and over 16 hops. A relay serves its 128 nearest join requests. |
| `limits` | Each stated limit holds, and an item that merges beyond it stops no sync. |
| `links` | A meeting outlasts a stall of 70 s, and ends on a link that stays silent. |
| `live_sessions` | Joins and edits pass a long download on a shared slow link, and a paused leader. |
| `local_api` | Concurrent requests with one `request_id` apply once, and a full disk does not refuse a repeated one. New boards and overdrawn supplies are reported. 600 simultaneous connections are all answered. |
| `mirror` | A torn, damaged or trimmed mirror still restores every unarchived transaction. |
| `notices` | A write-off unblocks the fleet. A revocation ends sessions and keeps earlier transactions. |
| `recovery` | States, cursors and error codes are true after a rebuild or restore. Crashes during a save point and evictions during a refill lose nothing. |
| `relays` | Relays deliver when they are far behind, interrupted or killed. The relay budget, the settings for metered links and the bound on hold-back hold. |
| `repairs` | Conflicts are repaired when an archive is lost with shares handed over, after a cut replication, and by a holder alone. Shares do not stall a catch-up. |
| `sessions` | One peer has at most 16 sessions, and closing the HTTP request of a meeting ends it on both sides. |
| `summaries` | A cut summary gives the right cut with a cloned tablet, and with a restored or empty archive. |
| `upgrades` | Two releases refuse each other with a message that names the cause, and lose nothing. Partial transfers complete after an upgrade. The first read has every stranded edit, also on a full disk, and a task with a reused id stays one task. |
| `windows` | Large transactions, joins and rebases complete in windows of 200 kB. |
