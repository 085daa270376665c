# Which devices carry the fleet's history

> **Superseded.** In a large fleet, a tablet takes archived entries outside its neighborhood only from other tablets, and only recent ones.

## Problem

Every tablet downloaded all archived entries on local links. So its CPU time, bytes and disk grew with the whole fleet, although the requirements scope work to overlaps.
At 40,000 tablets that is about 1 GB a day.

## Options

Each is one deterministic simulation of `fleet generate --tablets 400 --hours 48 --seed 5101`, with `--reorder-window-s 1800 --sample-interval 16`. The limit for the delay was 3%.
The rows are different commits, and the last also has other changes to sessions.

| option | mean delay above its bound | traffic | peak hold-back |
|---|--:|--:|--:|
| Every tablet carries all history | 1.73% | 4.56 GB | 3,103 |
| Only the neighborhood's (`ac4cdc94`) | 3.56% | 2.11 GB | 4,214 |
| **Also what other tablets hold whole, for two to three days** | **2.87%** | 2.19 GB | 2,591 |

With 200 tablets for 36 hours the first two had 0.81% and 1.38%, 1.11 and 0.58 GB, and the same CPU time within 6%.

- *Wrong guess: the neighborhood alone costs 0.4 points,* as an earlier trial on 0.5.0 had found. It cost 1.8.
- Unarchived entries flood all local links anyway. With the neighborhood alone that flood stops wherever the news of their archiving overtakes it. The chosen rule lets it continue,
  and never asks the devices that have the whole fleet's history: archives and couriers.
- Without the age limit, reassigned crews would carry each incident's history to all others during a season. That is reasoned: no run was that long.
- *Wrong guess: the chosen rule equals the first row in a scenario without couriers.* It does not. The remaining 1.1 points were not traced. One candidate is the scenario's
  set-up, after which every tablet used to cover every board.

- *Wrong guess: the rule only delays.* An independent test found that a chain of four relays which is travelled every five days never delivered, since each relay forgot the request
  before its next meeting upstream. So a tablet that meets a peer after four days without news of an archive carries everything in that meeting.

## Small fleets

Up to 64 writing devices, every tablet still carries everything. That costs less than one neighborhood, and keeps delivery over any single chain of local meetings.
A limit on the volume was rejected on paper, since a fleet near it would change its behavior from day to day. Half of the simulator's random tunings set the limit to 0.

## Real processes

`fleet run` of `--hours 48 --seed 5102 --final-relays`, once each, on 32 cores that other measurements shared. The data directories were in memory, so syncs cost nothing.

| tablets | CPU time per tablet | median disk use | median peak memory |
|--:|--:|--:|--:|
| 200 | 3.6 s | 42 MB | 58 MB |
| 400 | 4.3 s | 53 MB | 62 MB |

1,000 tablets do not fit on that machine, so the target of 1.25 times from 200 to 1,000 is not measured.

## Withdrawn

The rule [broke delivery](../bugs/0.7/large-fleet-stops-relaying.md) over a single chain of local meetings, so every tablet carries all history again.
