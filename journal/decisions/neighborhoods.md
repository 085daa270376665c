# Delay against the lower bound

> Which boards a tablet carries for others. Link boards by IP address and the stages **superseded** by gateways and session-streams.

## Problem

With `--window-s 60`, mean and p99 of the delay must be within 2% of flooding with unlimited bandwidth. The first complete
run of the reference scenario was at +2.1% and +2.0% even with windows of 240 s, so bandwidth was not the only cause.

A peer advances only if the sender covers *all* of its boards. Each crew has about ten boards of another incident. By the
third day a tablet's log of whole entries lagged by 170,000 to 370,000 entries, so for a crew that it had not heard of, those
ten boards blocked everything.

## Roofline

A pass of 60 s carries 1.2 MB on average, and 0.5 MB at least. On the fourth day, a pass spent about 105 kB on the crew's
own boards and 370 kB on those of the other crews. So most passes suffice, and the short ones after a long absence do not:
more than a quarter of them ended inside a neighborhood response.

## Options

Small: `reference_scenario.py --incidents 4 --window-s 30`, which is harsher than the target. Full: `--window-s 60`. All use both
shortcuts of the simulator. Each is one deterministic run; CPU times are from a loaded machine, and varied by 13% between two runs
with the same delays.

| Change | Fleet | Mean | p99 | Hold-back | CPU, s | Verdict |
|---|---|--:|--:|--:|--:|---|
| None (b5e292a) | small | +8.79% | +9.41% | 5,454 | 4,800 | |
| The archive names the boards of a link's other tablets, and tablets pass on new neighbors at once (1f0727c) | small | +6.56% | +8.10% | 3,649 | 3,480 | Kept |
| That, and skipping history before a milestone that is at least 33 hours old | small | +6.56% | +8.10% | 3,649 | 3,930 | No effect |
| That, and always one request for near and far boards | small | +6.32% | +7.62% | 3,784 | 4,060 | See the last row |
| 1f0727c | full | +1.98% | +2.51% | 4,880 | 21,000 | |
| Frames of 4 KiB for neighborhood steps (a0d30f4), with 06bd75e | full | +1.58% | +2.14% | 4,384 | 17,900 | Kept |
| That, and one request unless it doubles the scope (c2d7c9a) | full | +1.52% | +2.07% | 4,249 | 22,400 | Reverted |

The two halves of 1f0727c were not measured separately, and neither was 06bd75e. That commit fixes a gap which a test found: the
archive named the boards in its answer to a neighborhood request, and a tablet without neighbors never makes one.

**The frame length was the surprise.** I had assumed that the link was full, and looked for fewer bytes. A log of each request's
time and bytes showed whole entries at 19.5 kB/s, and neighborhood steps at 15 kB/s. Their frames had 8 KiB. Two in flight
measure a rate of 14.8 kB/s, which gives a window of 15.5 kB, which admits two frames: a fixed point. The window's unit test used
only frames of 4 kB.

The last row gains too little for a quarter more CPU time, and it would let the boards of strangers delay those of known neighbors.

## Left

p99 misses by 0.14 points, which is 4 minutes in 50 hours. Seed 2, which I ran only afterwards, has +1.59% and +1.44%. With windows of 240 s the same engine is at +0.57% and +0.44%, shortcuts
included, so the rest is bandwidth. Not tried:

- Neighborhood steps take 16 to 18 B per entry, against 12 to 14 B on the own boards, which have a dictionary.
- Each request waits a round trip, and a pass makes about five before its neighborhood is complete: 3.5 s of 60.
- A link's boards are unknown until each crew has used it once, which takes the first 28 hours.
