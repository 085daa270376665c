# Completing neighborhoods

> An archive adds the boards that let a relay serve crews that it has not heard of.

## Problem

Without the fleet's history on uplinks, the mean delay of 400 simulated tablets was 5.9% above the lower bound, against a target of 2%. They also held back
5,389 archived entries, and their p99 catch-up took 13.1 s. All runs here are `fleet generate --tablets 400 --seed 1001 --hours 48`, played with
`--sample-interval 16 --reorder-window-s 1800`. Each is deterministic.

A scratch patch logged every message on an uplink, each delivery beside the lower bound's, and the boards that each peer lacked when a meeting ended.

| Satellite bytes of the first 39 hours at `a9ed2ea` | Share | Per entry |
|---|--:|--:|
| Neighborhood steps, on two streams | 67% | 15 B |
| State transfers on the crew's own boards | 12% | 6.9 B |
| Uploads | 10% | |
| Steps on the crew's own boards | 5% | 12 B |
| Archived history while a link is first measured | 1.3% | |
| Carried snapshots | 1.1% | |
| Device reports | 0.9% | |
| Inventories, requests, cuts and acknowledgements | 2% | |

Only 6% of the excess delay lasted less than 15 minutes, so neither round trips nor windows were the cause. In the other cases a fresher crew lacked some boards of a
staler one, typically 3 to 35 of 400: those of other incidents, which nobody else in this one stores. It had not heard of that crew. A crew mate uses up
one of the three hops, so the leader of a download knows about half of the 40 crews of its incident.

## Options

One simulation takes 20 CPU minutes, so the options were ranked with a model: each tablet has a time for each board up to which it has the history, a meeting takes the
maximum on the boards that a tablet carries, and a tablet shows the minimum over its own. Its figure is the excess *staleness* over flooding, which is about three
times the excess delay. It has no bandwidth. The scenario is `--tablets 1200 --seed 1002`, for 96 hours.

| Option | Excess staleness | Neighborhood slices a day |
|---|--:|--:|
| As it was | 16.8% | 6.0 M |
| A crew mate uses up no hop, and local links carry all boards | 12.8% | 6.4 M |
| The same with six hops | 11.3% | 6.6 M |
| The archive names the boards of all crews that have used the link, as 0.3.0 did by IP address | 4.6% | 8.0 M |
| The archive adds the devices that have 90% of their boards in the neighborhood | 6.9% | 7.8 M |
| 75% | 5.1% | 7.9 M |
| 50% of the boards within one meeting | 6.1% | 7.6 M |
| 50% of the whole neighborhood, earlier answers included | 4.1% | 7.9 M |
| **50%, without earlier answers** | **4.1%** | 7.9 M |
| 50%, if the archive knew every device from the start | 3.5% | 7.9 M |

I had expected a cold start, as the first analysis of satellite bytes did. But each half day after the first added as much as the others, and more gossip gains little.

The earlier guess by shared boards ([metered-delivery](metered-delivery.md)) was deleted because it made a lone tablet download its incident's history. This one
answers only a tablet that already downloads another crew's boards, and adds the few that make those useful for a further crew. The answer counts as three meetings away. So it is
not passed on, and cannot grow from pass to pass where board sets overlap along a fire line. Each tablet of a crew asks for itself, which needs no new message.

## Each change

| Change | Mean, p99 above the bound | MB a day | p99 catch-up | Archived hold-back |
|---|---|--:|--:|--:|
| None | 5.86%, 6.09% | 26.51 | 13.09 s | |
| The simulator sends device reports | 5.86%, 6.09% | 26.72 | 13.09 s | 5,389 |
| Completion | 1.98%, 1.75% | 30.97 | | 2,943 |
| One neighborhood request instead of a near and a far one | 1.98%, 1.75% | 28.59 | 13.05 s | 2,943 |
| The frozen engine (`d592463`), with all changes and four final rounds | 2.08%, 1.86% | 26.22 | 11.00 s | 2,903 |

The rows of completion and of one request have a shorter final phase, and the changes to full relays (`5197110`).

- **One request.** A transaction has 2.2 slices, so two scopes repeat many headers, and send a move between them by value: 2.77 million entries became 2.24 million. [Release 0.3](neighborhoods.md)
  reverted this for its CPU time. Stream 19 is gone.
- **Hold-back.** A session whose urgent turn was taken asked for its neighborhood before it had named its boards, so the peer could not apply `backlog_limit`. A directed test confirms
  that, but completion alone removed the meeting with the peak. Relay requests now wait for the first `CatchUp`. The drop above 4,500 still runs only once a minute.
- **Uploads.** A tablet sent all unarchived entries of its cut before the archive had answered, up to 1 MiB. Of uploads above 56 kB the archive lacked about 330 entries, a tenth, and the slowest
  catch-up spent 4 of its 14 s on 81 kB. The limit is now 96 KiB of bodies, about 20 kB on the link. It was not simulated by itself.

## The run of 4,000 tablets

`--seed 1003 --hours 48 --window-s 60` at `2dca297`, with the scratch patch's log. It had 6 threads on a machine with a load of 50 to 200. The 48 hours took about 9,200 s of CPU and 21 GB. In the final
phase each tablet downloads all 605,000 transactions on Wi-Fi. After 2,000 s more it had done a fifth of the first round, at 26 GB, and I stopped it. So it has no delay, hold-back or check.

| Messages on satellite links, without TLS | Hours 0 to 48 | Hours 24 to 48 |
|---|--:|--:|
| MB a day | 281 | 403 |
| Of that, neighborhood steps | | 82%, 14.4 B per entry |
| State transfers | | 8% |
| Uploads | | 2% |
| `Neighbors`, both ways | | 0.8% |
| Catch-up: p50, p99 | 6.0 s, 13.9 s | 7.1 s, 14.8 s |

**It found a fault of the codec.** 216 of 895 state transfers were cancelled midway and sent again, against 0 of 86 at `a9ed2ea`. I first suspected the new references to forwarding records, and turning those off changed nothing.
A comparison of both sides' dictionaries in one process showed the cause: a slot can hold a minimum version that a later merge removes, so the receiver had a field name that the sender took it to lack. The checksum caught it, and the retry
hid it from every test. The fix landed before `ce1252f`, and `fleet simulate` now prints the count of `dictionary_failed`. The catch-up times above include those repeats.

## With gateways

In the run of 800 tablets with two archives, uploads are 38% of the satellite bytes and the gateways' own boards 37%. Left as they are: 6% are refills that an archive requests because it has heard of entries
that only the other archive has yet, and 3% is history while a link is first measured.

## Why the daily bytes stay above the target

Without a gateway, each of the 40 crews of a link downloads its incident's history and that of the foreign boards, because any of them may be the next to meet a stale crew. The delay
target needs 30% more of that, and ranks first. A state transfer takes 7 B per entry against 15 to 19 B, but serves only a tablet whose cut is at its base. Not tried:
carrying net differences between fixed cuts in place of steps.
