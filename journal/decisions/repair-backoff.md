# One repair for a conflict among tablets

> Tablets on local links wait a random time of up to 1 s before a repair, and take the first one that arrives.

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
| **A random delay in the replica** | Built. No tablet relies on another, so losing one costs nothing. |
| A stale repair does not make a slot due | Rejected on paper. Its winning key can be the only link to that copy, and a slot forgets the keys that it has settled. |
| An archive withholds a relay's upload until its end | Not built. An edit would wait for another crew's backlog, and the hold-back would be the whole upload. |

The delay is the greater of two uniform draws, so that few of 300 tablets start within the time that the first repair takes to arrive. A step that was taken back is tried again, with
those behind it, when a repair has arrived and no download is open. A meeting waits for the backoff, so *current* and *complete* keep their meaning.

A single meeting backs off only if the peer reports other sessions. The listener of any session cannot know whether it is live, so it backs off, and the dialer repairs.

A holder's delay of 48 to 72 hours now also restarts at the archive time of its cut. Before, each holder behind a gateway repeated the repairs of slots that were due only through the order of their slices.

## Results

One run each. A repair is one task in one entry.

| load | conflicts | repairs: before | after | MB on all links: before | after |
|---|--:|--:|--:|--:|--:|
| `gateway` | 11,100 | 48,585 | 15,940 | 388 | 224 |
| `uneven` | 1,480 | 5,771 | 2,463 | 109 | 87 |
| 20 real nodes in a live mesh without an archive each move the same 100 tasks | 2,000 moves | 21,155 | 4,213 | 59 | 15 |

Five real nodes that sync with a gateway at once, and get 500 conflicts, wrote 2,500 repairs in each of three runs. They now wrote 680, 500 and 808. The meetings took 0.56 to 0.69 s, and now 0.64 to 0.91 s.

## Left

- An archive repairs a relay's upload in parts, although the upload's end has the tablets' repairs.
- The delay does not grow with load. With three runnable threads for each core, five tablets at a gateway all repaired the same 500 conflicts, and a `fleet run` of 60 tablets had
  as many repairs as before: 28,767 against 27,716, for 14,050 conflicts.
- Tablets that do not meet each repair a conflict that reaches them without its repair.
