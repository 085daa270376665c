# The archive's writer, and an idle tablet

> What was taken off the writer thread, what a refill still costs, and why an idle node wakes.

## Problem

One thread stores and applies every entry of an archive. It took 120 to 170 µs for each, against a roofline of about 5. That bounds a refill, and the uploads of a shift change.

## Changes

| change | reason in the profile | by itself |
|---|---|---|
| A long step's boards are applied on up to 8 threads | `apply_slices` and the copy of each touched chunk | Those threads have 20% of the writer's former samples |
| Replaced views are freed on another thread | Freeing the earlier chunks | That thread has 6% of the process's samples |
| mimalloc once an archive has met another | `_int_malloc`, `unlink_chunk` and `malloc_consolidate`: 13% | Not measured apart; 28% in a trial on 0.5.0 |
| 48 MiB of recent entries and 64 MiB of page cache, on archives | A block was rewritten for a few entries | Writes fall from 6.7 to 3.1 GB |
| The search of the log for undecided moves takes one step in 30 s | Two concurrent moves start it, and each later flush read 131,072 entries in 0.11 s | Not measured apart |
| Changed slots are collected on up to 8 threads | Three passes compare the boards with their earlier version: 23% | Not measured |

The threads are scoped and not a pool. A caller that waits for a work-stealing pool runs other jobs, and the simulator's jobs lock the replica that the caller holds.

## Result

An empty archive meets one with 563,000 transactions on 20,000 boards over loopback, while a client creates ten boards a second on it. Three alternating runs on 32 cores, which other
measurements shared during the first pair. The candidate is `b0e32bff`, which lacks the last change above.

| | 0.5.0 | candidate | target |
|---|---|---|---|
| Seconds | 109, 100, 91 | 43, 43, 46 | about 7 for this size |
| Slowest commit, s | 1.33, 0.64, 0.63 | 0.39, 0.35, 0.34 | 0.2 |
| Bytes written, GB | 7.0, 6.7, 6.7 | 3.0, 3.1, 3.1 | |
| Peak memory, GB | 0.7 | 1.0 | |

That is still 15 times the roofline. Of the writer's samples, the three comparisons take 23%, the flush 13%, reading the step twice (walk and slices) 8%, storing 5% and the arrival index 3%.

Not built:

- **One list of changed slots from the step,** in place of the comparisons. Repairs, snapshots and roll-backs change boards too, and each would have to report to it.
- **Longer steps.** A step of 8,192 entries touches half of the boards for about two slices each, so steps of 65,000 would share most copies. A commit would wait four times as long.
- **A refill that copies boards and log blocks.** Only this can reach the target. It needs a second kind of state for an archive, which shows a cut whose log it lacks.

## An idle tablet

It woke 4.5 times a second in three runs, and now 1.1 times. The allocator's role check and heap trimming now wait for `Node::watch_activity`.
The target is 0.2. The rest is the check of the two listening sockets, which finds one that the system has invalidated: tokio's timer wheel wakes three times for each timer.
*Wrong guess:* that a longer interval would leave such a tablet unreachable for that long. Linux reports a listening socket that was shut down or destroyed as readable, so there the interval is now 10 minutes.
That took the wake-ups from 1.18 to 0.47 a second, in three runs each. The rest was not traced. All these runs had discovery off, which lists the interfaces every 5 s.

An empty meeting among 4,000 writers is unchanged: 7.3 to 9.5 ms of CPU on 0.5.0, and 6.6 to 8.5 ms now. A quarter of it is set operations, and a quarter thread switches.
