# The history checker

> Happens-before from what clients saw.

## Problem

One checker has to judge real and simulated runs from what clients sent and saw, without the engine's dependencies. The
reference run has 4,000 devices, 1.2 million transactions and 183 million (transaction, holder) pairs. It has to be checked in
minutes, and its history has to be collected from up to 1,000 machines, ideally in 60 MB.

## Happens-before without vector clocks

| option | cost | verdict |
|---|---|---|
| A vector clock for each transaction | 1.2 million x 4,000 x 4 B = 19 GB (arithmetic) | Not built |
| A bit set of ancestors for each transaction | 180 GB (arithmetic) | Not built |
| Predecessors reduced to maximal entries | The fewest edges, but the reduction needs the author's closure, so devices must be replayed in one global causal order | Not built |
| Predecessors = the last entry shown of each chain since the author's previous entry | More edges, but every device is independent in all three passes | **Chosen** |

Entries are numbered consecutively within a *chain* (one device between two losses of its disk). A device's closure is then one
index per chain, the predecessors of a run of entries are one slice, and "does an active board lack anything in this range" is a
word-wise test of one bit set. Happens-before between two operations on one item is read off the author's closure when it writes.

Measured on a synthetic history of the reference scenario (whole logs exchanged at each meeting; its reads showed the initial
items, so 4.4 million violations were reported as well): 40 s, 389 CPU-seconds and 4.3 GB on 32 loaded cores. Extending closures
takes 54% of the CPU time, so reducing the edges could at best halve it. That was not worth losing the independence of devices.

Where a history is ambiguous, the checker assumes *less* causality: an entry does not follow what the same step shows, and a commit
that a killed process never answered is placed before the restart. Less causality can hide a violation, but never invents one.

Repair entries have ids that no client sent. They cannot be ignored, because a repair carries an edit to another board and so
carries its causal past. They enter the graph on the device whose id is in their writer.

## Values without stamps

The first plan was to record one hash per board and compare it with a replay. It fails on conflicts: the winner of concurrent writes
depends on stamps that clients do not see, and the synthetic reference run has 338,530 operations that race with a move, so most
busy boards have no single right hash. Replaying with the engine's item code would have checked that code against itself. A read is
therefore split in three:

1. A *linear* checksum of the counters, which replay updates in O(1) for each addition. It is exact at every read, and when the
   difference equals one transaction's term, the message names the half-applied transaction.
2. A hash of everything else, compared between devices that show the same transactions.
3. For some reads, 16 bits for each field of each changed item. One rule judges them: a value must come from a write that can have
   reached the board and that no write known to have reached it overwrites. Location is treated as one more field.

## When must a fleet have converged?

Equal transactions do not imply equal boards while repairs are in flight, and a repair's boards are unknown to clients. Comparing final
cuts would have let an engine that withholds repairs excuse itself. So the schedule decides: a device is settled if a chain of
sufficient meetings reached it after the archive's last change. The report prints the number of settled devices, so a vacuous pass is
visible.

`undelivered_count` against the unlimited flood would blame the engine for every short window, so a second, pessimistic flood decides
([delivery-check.md](delivery-check.md)).

## History size

The same synthetic history, without measurements and without the archive's item digests:

| encoding | size |
|---|--:|
| 12 B for each id (arithmetic) | 2,200 MB |
| Differences by writer, in columns | 307 MB |
| zstd, 100 shards of 40 tablets | 54 MB |
| zstd, 1,000 shards of 4 tablets | 79 MB |

A sample of 20 of the 1,000 shards splits into 52% sequence numbers (1.6 bits a pair), 32% commits and reads, 9% writer tables and 6%
writer indexes. So the 60 MB target is missed with 1,000 shards. Bitmaps for the sequence numbers would save an estimated 10 MB, which
is not enough, and were not built. The choices are to collect in two parts, which loses nothing, or to sample devices with
`Recorder::stop_observing`. Recording cuts in place of ids was rejected: a cut moves for nearly all 4,000 writers at each catch-up, and
it is the engine's claim, not what the client was told. For the same reason a join records its cut only for the devices that have a
scripted transaction on that board.

## Does it catch anything?

A model engine in the tests plays the tiny scenarios of the generator. Without a defect, 0 of 10,000 seeds fail. With one, out of 500
(`cargo test -p ridgesync-fleet measure_detection_rates -- --ignored --nocapture`; many seeds never trigger the defect):

| defect | failing seeds |
|---|--:|
| Drops a transaction's last operation | 497 |
| Counts additions twice | 497 |
| Never downloads | 489 |
| Syncs only the boards that both peers store | 389 |
| Never activates a joined board | 378 |
| Applies concurrent writes in order of arrival | 347 |
| Accepts writes outside the replica set | 263 |
| Loses the last write on a restart | 241 |
| Refuses writes while a board is joining | 226 |
| Leaves a task on two boards | 140 |
| Joins with a stale snapshot | 66 |

In its first 600 seeds on the real engine it found a tablet whose board lacked a repair's effect although its cut equalled the archive's.

## What went wrong

- The "correct" model engine first exchanged logs only when a meeting began. The checker reported its missing live flow as undelivered
  pairs, rightly.
- The pessimistic flood assumed that a meeting resumes after an outage or a restart. The scenario format does not promise that, so only
  the first part of a meeting counts now.
- A device with a full disk was treated as down in both floods. It can still forward, and one seed had a mean delay of 59 h under a
  "lower bound" of 71 h. Such intervals now only excuse delivery, and that seed's bound is 40 h.
- The metadata figure was clamped at 0, which hid that operation bytes were being counted before compression. It is signed now.
