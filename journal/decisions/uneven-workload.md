# The uneven workload, and what it costs to simulate

> Unequal incidents and busy boards.

## The workload

The catch-up was tuned on equal incidents with evenly used boards. `--workload uneven` has incidents whose sizes follow Zipf's law, and gives each incident
busy boards: 1% of its boards, stored by nine crews in ten, with 30% of the writes. The earlier `--hot-boards` are shared by the whole fleet, so every tablet
missed the same; here the largest incident's tablets miss the most. With 1,000 tablets, eight of them receive 24,000 to 63,000 transactions and 0.53 to 1.28 MB
from the engine of 0.3.0 (seed 11).

## The simulator's socket window

A record of 16 KiB was acknowledged only whole, and exceeds the window of 8 KiB plus one delay. So the sender resumed after its queue had become empty.

| Option | Verdict |
|---|---|
| Add one record to the window | Lets 24 KiB queue ahead of an urgent message, which a real socket does not. Not built. |
| Segments of 1,448 B | Eleven times the events on Wi-Fi. Not built. |
| Segments of at most 8 KiB, the socket's own threshold | **Chosen** |

`a_long_response_keeps_the_link_busy` sends 487 kB. That took 36.0 s, and now takes less than 27.5 s, of which 24.3 s are the bytes.

## Engine or tool

One run each of `--workload uneven --seed 1001` with `--sample-interval 16`, built without link-time optimization, on a machine with a load of 60 to 130 for 32 cores.
The CPU times compare with each other only.

| Engine | 40 tablets, 36 hours | 100 tablets, 48 hours |
|---|---|---|
| The move rules and sessions of 0.3.0 | 27 s, 287 repairs, 58 MB | 128 s, 1,408 repairs, 599 MB |
| Immediate repairs, first version | 43 s, 1,387 repairs, 113 MB | Stopped after 990 s |
| The new sessions, and fewer repairs | | Stopped after five minutes, in the final phase |
| The same with `--reorder-window-s 1800` | | 240 s, 5,625 repairs, 1,180 MB; 746 MB of memory |

In the profiles, the simulator's store and scheduler take about a tenth. Applying slices takes 25 to 30%, encoding 13 to 45%, and finding and writing repairs 15%. So the engine
is at fault, in two ways:

- Each holder of a busy board applies every transaction and every repair on it, and holders that see a conflict before its repair each write their own.
- In the final phase most tablets have a live session with the archive. Each upload makes every other one request steps, which the archive codes with a primed dictionary
  that sampling cannot skip. That is quadratic in the tablets. Forks hide it, since a fork sees no later upload. The reference workload with 400 tablets needs them too.

The tool had three faults. It printed no progress without a terminal; it now prints a line every 15 s. A fork would have written immediate repairs under the archive's id, and
now writes none. And with forks, two final rounds no longer settle the tablets (1 of 102 devices), since each writes repairs in the last; that one remains.

The target of 1,000 tablets for 72 hours in 15 minutes and 16 GB was not run, and these figures suggest a miss. With the first immediate repairs, 400 tablets had used 45 minutes of
CPU and 5 GB when they were stopped.

## Release 0.4.0's engine

`--workload uneven --tablets 400 --hours 72 --seed 1004` at `ce1252f` takes 2,804 s of CPU and 4.7 GB with both shortcuts: 21 minutes on 3 threads. Two fifths of that is the final phase. Two runs of 1,000 tablets, on earlier commits,
reached hour 30 of 72 in about 1,400 s of CPU and 4.8 GB, and were stopped for lack of cores. The ratio of the two sizes suggests 7,000 to 10,000 s for the whole run, so 15 minutes need at least 8 to 11 cores, if the
passes at the largest gateway, which run in order, allow that.

The engine is still the cost, and no part of it dominates. Of the samples at hour 25, applying steps and repairs had 25%, serving 23%, storing 12%, and pushes 7%. The simulator's store, with the engine's callbacks,
had 19%, and the rest of the simulator under 10%. Nothing was changed in the simulator for speed.
