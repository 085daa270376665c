# A complete fallback for blocked tablets

> A tablet without progress publishes its need, one source answers with a bundle, and relays carry that unread and in parts. It ends the stalls that came from ranking snapshots and from small relays.

[The internals](../../docs/internals/fallback.md) have the rules.

## The problem

A relay keeps one snapshot of each board and ranks them, whereas a stale tablet needs a matching set. Each correction of that ranking has ended one stall, and [several](../bugs/joins.md#stale-holder-withholds-board-from-relay) have caused another.
A relay also takes an entry or a snapshot only if it fits whole. A bundle from one source always matches, and a relay needs no rule to choose among its parts.

0.6.0 only [corrected the rules](relayed-requests.md), since the first design needed a store on disk, another in the simulator, and a host task.

## Options

The options in bold are built. A verdict without a number is by reasoning.

| question | option | verdict |
|---|---|---|
| Where flows are stored | A store of the host, as for attachments | Each host needs code, and the simulator would not run it. |
| | **In `State`, like carried snapshots** | The journal, roll-backs and all hosts come free. It bounds a bundle to 64 MiB, which each save point writes again. |
| The source's authenticity | A signature, as in a file | Relays already pass entries and snapshots unsigned. |
| | **A hash, and the host's check of the notices** | The import runs in a session, so its deliveries take the usual path. |
| What a request says of the cut | The cut | 3 to 51 kB in a large fleet, in every session of every relay. |
| | **Two counts and 16 dots** | A source can be wrong. That costs one bundle, and excludes it. |
| Its carrier | A field of `JoinRequest` | A tablet that only lacks an entry has no such request, and naming the active boards there makes uplinks carry their history. |
| | **Messages of its own** | A session without a request sends none. |
| Several sources | One flow for each, in equal shares | Each holder's copy takes room and satellite bytes. |
| | **The first bundle to arrive, and a timeout that doubles** | A source that is lost within a transfer costs four days. |
| Which needs | Only stale tablets | A board or an entry above a relay's budget would still never pass. |
| | **Also joins, and the unarchived past of a held-back entry** | |
| The ranking of snapshots | Delete it | Bundles are not shared, so a crew would download a copy for each tablet. Several holders can also give what no single one has. |
| | **Keep it as prefetching** | Its faults now only delay. |

## Measurements

The simulation of [60 tablets over 8 days](relayed-requests.md#bytes), without alerts. 27 bundles were imported, and no delay changed.

| engine | all links | slow links, a day | catch-up, p50 |
|---|--:|--:|--:|
| Before | 181.67 MB | 420.65 kB | 2.50 s, 1.17 kB |
| With the fallback | 182.45 MB | 423.22 kB | 2.50 s, 1.17 kB |

That was before uplinks [preferred prefetching](../bugs/0.7/fallback-repeats-downloads.md). A fleet of full size, and one with many stale tablets, were not measured.

Round trips until the crew of `blocked_join_fills_small_gateway` is current. A window of its uplink has 22 kB.

| rules | round trips |
|---|--:|
| A request after three rounds. Parts get half of the link. | 23 |
| Parts get seven eighths beside prefetched snapshots. With two or three rounds, and with or without counting staged bytes as progress | 15 to 18 |
| A tablet that has twice seen news without entries waits one round. Removed again after the last row, since it gained nothing. | 15 to 20 |
| A relay reserves the room for the rest of a bundle. | 16 to 30 |
| Parts precede prefetched snapshots entirely. Not kept. | 16 to 20 |

**Wrong guess.** I took the trigger for the delay. A trace showed that the gateway fetched snapshots into the room that the next parts then claimed, and that parts kept out the few bytes of history, so a served tablet became stale again.
The last two rows were meant to end both, and gained nothing measurable. A trace of the messages then showed why: two relays are stale too, so five bundles of 186 kB share the window, where I had counted three of 130 kB.

## Open

- No bundle combines the boards of several sources.
- Each relay that knows a request downloads its bundle, until the closing arrives.
- A bundle has snapshots, never steps or a state transfer.
