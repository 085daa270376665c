# One repair for a conflict among tablets

> A random wait before a tablet's repair gave a third of the repairs in simulations, but tasks were pending up to twice as long. **It was undone,** and is in bd347276.

## Problem

Behind a gateway, four fifths of the repairs were the tablets', and a live mesh wrote over ten for each move. A trace of every repair, by task, winning key, field stamps and verdicts,
divided those of d4fa744c:

| share of all repairs | `gateway` | `uneven` | cause |
|---|--:|--:|---|
| A tablet's first for its result | 24% | 20% | Two thirds of these on `gateway` followed another with the same winner, mostly within a download. |
| Equal to another tablet's of the last 3 s | 31% | 41% | All tablets of a meeting get the conflict at once. |
| Equal to an older one, by a tablet | 9% | 12% | The end of any mate's response, or any push, ended the wait for the running download. |
| Equal to an archive's own earlier one | 15% | 7% | The tablets' duplicates made its slots due again. |
| An archive's others | 20% | 21% | |

`gateway` is `fleet generate --tablets 30 --hours 60 --gateways --relays-only --items-per-board 20 --workload uneven --archives 2 --couriers 1 --satellite-outage-hours 40 --seed 5`,
and `uneven` is `--tablets 40 --hours 36 --workload uneven --seed 11`. Both were simulated with `--sample-interval 16`.

## Options

| option | verdict |
|---|---|
| The gateway repairs for its camp | Rejected on paper. It would do nothing for a mesh, and a gateway promises to write no repair. |
| Show the conflict's result without an entry | Rejected in move-rules.md. |
| The lowest device id among the peers goes first | Not built. The tablets of a gateway do not know each other, and the first may lack a board. |
| A timer in each session | Not built. With steady traffic one of them always ends soon. |
| **A random delay in the replica** | Built, and undone. No tablet relies on another, so losing one costs nothing. |
| A stale repair does not make a slot due | Rejected on paper. Its winning key can be the only link to that copy, and a slot forgets the keys that it has settled. |
| An archive withholds a relay's upload until its end | Not built. An edit would wait for another crew's backlog, and the hold-back would be the whole upload. |

The delay is the greater of two uniform draws, so that few of 300 tablets start within the time that the first repair takes to arrive. A step that was taken back is tried again, with
those behind it, when a repair has arrived and no download is open. A meeting waits for the backoff, so *current* and *complete* keep their meaning.

A single meeting backs off only if the peer reports other sessions. The listener of any session cannot know whether it is live, so it backs off, and the dialer repairs.

A holder's delay of 48 to 72 hours now also restarts at the archive time of its cut. Before, each holder behind a gateway repeated the repairs of slots that were due only through the order of their slices.

## Results

One run each. A repair is one task in one entry. The rows marked * are of the first version, without the repair of open conflicts below.

| load | conflicts | repairs: before | after | MB on all links: before | after | pending, hours in all: before | after |
|---|--:|--:|--:|--:|--:|--:|--:|
| `gateway`* | 11,100 | 48,585 | 15,940 | 388 | 224 | 11,500 | 15,100 |
| `uneven` | 1,480 | 5,771 | 2,319 | 109 | 87 | 1,250 | 2,240 |
| `uneven` with seed 4242 | 1,210 | 6,931 | 1,920 | 100 | 70 | 890 | 1,860 |
| 20 real nodes in a live mesh without an archive each move the same 100 tasks* | 2,000 moves | 21,155 | 4,213 | 59 | 15 | | |

Five real nodes that sync with a gateway at once, and get 500 conflicts, wrote 2,500 repairs in each of three runs. The first version wrote 680, 500 and 808. The meetings took 0.56 to 0.69 s, and then 0.64 to 0.91 s.

## Tasks are pending for longer

**The aim of no longer pending times is missed.** A tablet lists half as many tasks as pending, since the episodes within a meeting are gone, but their total time is 1.3 to 2.1 times as long. The figure is noisy:
without sampling, the old code has 1,790 hours on `uneven`. Before, tablets also repaired the states in the middle of a catch-up, so some values reached the winning board hours earlier.

| guess | change | pending hours: `uneven`; seed 4242 |
|---|---|--:|
| | The backoff alone | 2,290; not run |
| The mate that goes first lacks the board of a stranded value. | The others then repair the tasks of their own step. | 2,190; 1,890 |
| The skipped states had further conflicts. | They repair every open conflict on their boards. Kept. | 2,240; 1,860 |

**Both guesses were wrong,** although a test shows the first case. The second change ends the wait of losing copies: all 38 minimum versions had a repair within minutes, and 161 of 291 before.
The remaining guess is a value that a losing move carries over a stored board to one that the tablet lacks. Only a state in the middle has it in a slot. The log still has it, so a tablet
could restore it as an archive does. That was neither checked nor built.

## Decision

The backoff is not in the release. The aim allowed no longer pending times, it would have changed two promises on when a step shows, and real processes under load wrote as many repairs with it.
It is worth restoring once the cause of the pending times is found. The descriptions above are of bd347276.

## Left

- Ending a backoff when a session had sent `Synced` was tried, so that a listener would show the last pushes at once. Eight tablets in a mesh then wrote six repairs for each conflict. The end of a session ends it instead.
- An archive repairs a relay's upload in parts, although the upload's end has the tablets' repairs.
- The delay does not grow with load. With three runnable threads for each core, five tablets at a gateway all repaired the same 500 conflicts, and a `fleet run` of 60 tablets had
  as many repairs as before: 28,767 against 27,716, for 14,050 conflicts.
- Tablets that do not meet each repair a conflict that reaches them without its repair.
