# Relays whose budget is full

> What gives way when a relay is full.

## Problem

The audit found three stalls behind relays with a budget of 600 kB (findings 41, 42 and 45 of [promise-audit.md](promise-audit.md)): an emptied archive never
refilled, a stale tablet was not served, and two tablets kept `needs_snapshots`. The default budget of 256 MiB makes them rarer, but a season's refill is larger than that.

My first guess, that the gateway of finding 41 was full of unarchived entries, was wrong: it had 112. Directed tests with a budget of 40 kB on five chains
(`tests/meetings/budgets.rs`) found that case and four others.

| cause | effect | fix |
|---|---|---|
| Eviction ran only when the evictable cut had passed `relay_floor`. Entries that an archive had asked for lie below the floor, and the cut stands still during a refill. | The relay stayed full of entries that the archive already had again (41). | `is_floor_trimmed` says whether anything below the floor can be left. |
| A relay over its budget asked for no history until its next eviction, up to a minute later. | Meetings in that minute brought nothing (42 and 45: both ended after a restart, whose first eviction ran). | A request is limited only by the kinds of data that rank above it. |
| A relay was full of unarchived entries that waited at the archive for an entry behind that relay. | A deadlock, with or without a lost disk | Entries that a device nearer to an archive stores give way to those that it lacks. |
| Unarchived entries were requested before those of a refill. | They took each free byte again. | The refill is stream 16. |
| Snapshots took three quarters of the budget, whatever the unarchived entries had. | Up to 1.75 budgets | Their limit falls once the budget is exceeded. |

Boards that together exceed a relay's room stalled too, which a season's camp reaches with the default budget:

| cause | fix |
|---|---|
| A gateway that was full of its camp's boards had no room for the one that a tablet joined. | Boards that a device waits for are requested first, and displace the others. |
| A stale tablet asked for all its boards until it had all, so a relay brought the same part each time. | `JoinRequest` names the snapshots that are still lacking. A far tablet that joins one board also no longer asks for snapshots of all. |
| A relay kept an old snapshot from a stale crew mate, and its replacement exceeded the limit. | The oldest go first. Dropping all, and not charging for replacements, both cycled. |

`tests/meetings/random_chains.rs` then drew camps, budgets and faults, and required delivery by round trips alone while writes go on:

| change | seeds that stall afterwards |
|---|---|
| The fixes above | 4 of 60 |
| Only whole entries are kept for a refill; trimmed ones had filled the relay. I also cut the test's writes during delivery from 1,000 to 20 B, taking the rest for a lack of capacity. | 12 of about 220 |
| An inventory passes on what is upstream, since a full relay in the middle takes none of it. A relay serves the history above its floor to a peer whose request starts below it. | 7 of about 1,200 |
| Eviction leaves the latest half of the known cuts, instead of nothing. [It now counts entries](../bugs/0.7/full-relay-evicts-latest-history.md). | 6 of about 800: no measured gain by itself |
| A relay serves the history after any gap, not only after its floor. Before, one eviction upstream left every relay behind it without history until retention moved its own floor. | 2 of 900 |
| A stale tablet whose snapshots do not match asks for all again, at a later cut. Replacing only the older ones had left the others behind in turn. Outdated snapshots give way to new ones. | 1 of 200 with 1,000 B |
| A stale crew mate's snapshot does not replace a later one, and a sender gives the latest the room. | 2 of 3,900 with 1,000 B |
| A stale tablet that still hears from an archive gives relays no snapshots of its boards. With its own entries they had counted as the latest, also behind one gateway of 600 kB (finding 52). | The same 2, and 1 of 600 new ones |

**Calling it capacity was wrong.** The audit starved a tablet with 9 kB of boards behind relays of 250 kB (finding 46), and the causes were the last three rows. The test has its
1,000 B again.

Those three seeds (7861, 9497 and 20117) exceed the test's 40 round trips, and end after 47, 42 and 53. Each has a relay with room for one board and a few entries. In 7861, a large relay
upstream kept snapshots whose history only it could hold, until they were two retention checkpoints old.

## Options for the deadlock

| option | verdict |
|---|---|
| Reserve a part of the budget for refills | It does not cover a missing dependency, and always costs capacity. Not built. |
| Drop the newest unarchived entries | One may be the only copy. Not built. |
| The archive names what it holds back | Every session pays for that set, for a rare state. Not built. |
| Drop what an upstream peer stores, for any other unarchived entry | Built first. The relay evicted a set for the upstream peer's other entries, and took it back from the same peer, without progress. |
| **Drop what the last upstream peer stores, only for entries that it lacks** | Chosen. No message changes, and the entry keeps its author's copy and that peer's. |

"Upstream" compares the hop counts of the inventories. The first version still stalled with two relays, because a count changed only with a larger archived cut, which a blocked
archive does not have. A later time of the archive now counts as news too.

Evicting at once, instead of once a minute, was not built: a crew's leader and a live gateway pass on more than their budget within that minute.
