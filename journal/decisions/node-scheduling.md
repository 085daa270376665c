# Threads and scheduling in the node

> One writer thread, and a pool for sessions.

## Problem

A local commit must not wait behind a catch-up. An archive with 8 cores and 2 GB must keep 500 satellite
links busy, although planning one catch-up takes most of a second and about 100 MB.

## The writer

One thread owns the replica. It alternates between all waiting local writes, which share one sync, and one
unit of background work: 2,048 received entries, or one call of `advance`. A lock around the replica was
rejected because it gives commits no priority and no shared sync.

The first version ran `advance` after every commit and started new deliveries only when no advance was
pending. Review showed that continuous commits would then starve every meeting; a test now covers it. With
4,000 writers, 370 µs of a commit's 690 µs of CPU were set operations, in the commit and that advance together.

A save point, and the application of one large step, were at first single units. [commit-latency.md](commit-latency.md)
describes how they were split.

## Sessions

`fleet benchmark archive-load` on the reference scenario, with the archive restricted to 8 cores of a machine
whose load was between 28 and 150. One run each, before coalesced catch-ups existed.

| version | sessions | threads | peak memory | least share of a link |
|---|--:|--:|--:|--:|
| tokio's blocking pool behind a semaphore, every session stepped at every flush, plain codec | 500 | 291 | 19 GB | stopped early |
| A fixed pool of 33 threads, rate-limited wake-ups, modelling codec | 167 | 39 | 3.9 GB | 0.26 |
| At most 8 planners, and new sessions queue behind those under way | 167 | | 1.6 GB | 0.84 |
| The same | 500 | | 6.1 GB | 0.66 (median 0.96) |

The changes were not measured one by one, and the codec changed between the first two rows.

- **The blocking pool** starts a thread whenever none is idle at that instant, so bounding the calls did not
  bound the threads. 202 allocator arenas held 5.9 GB.
- **Wake-ups.** Each session causes flushes, and each flush woke every session. Over 60% of the profile was
  context switches. A session now reacts to updates at most once in 2 ms times the number of other sessions.
- **Three classes.** A session that is streaming frames goes straight to the pool, which has one more thread
  than there are planners. One with a further request waits for a planner. One that has sent nothing first
  waits for admission.
- **Left.** At 500 sessions memory is three times the target. It grows with the sessions and not with the
  planners, so it is state that sessions hold between calls. In that run some responses exceeded the 1 MiB
  that is encoded ahead, and such a session keeps its plan; that was not confirmed as the cause.
  Continued in archive-planning.md.

On a fast link the next input is decoded while the last batch is written. Before that change, 909,000 relay
entries took 5.9 s on loopback and 4.2 s of CPU, split about evenly between the two. Its gain was not measured.
