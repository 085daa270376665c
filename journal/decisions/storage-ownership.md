# One owner of the files, and a fault at each call

> The `Storage` type, and why faults are injected below it instead of through a trait.

## Problem

The writer's `EventLoop` had 28 fields. It scheduled work, and also maintained both mirrors, the salvage and the reserve, so any
change of the schedule could skip a second copy. `rebuild_replica` nested its fallbacks in closures over 100 lines. The simulator replaces the
whole store, so the node's own error paths ran only in directed tests of four calls.

## Ownership

`Storage` has the replica, the mirrors, the loss marker and the failure counts, and is the only caller of the publisher. The disk store is private to its module.
`EventLoop` keeps 13 fields: the storage, the clock, and its queues and deadlines. The order of all operations is unchanged.

Two identical logs, with SQLite as a derived index, were not built: no open case needs them, and about 110 cases name the present files.

## Fault injection

| option | verdict |
|---|---|
| A `FileSystem` trait | Most calls are SQLite's. They would need a VFS, which is unsafe code in a crate that forbids it, and the test would not run the released I/O path. |
| A FUSE file system | It sees every call, but needs a privilege that CI may lack. |
| A preloaded library that counts libc calls | Chosen. It covers SQLite and the node in the unchanged binary, in 110 lines of C. It misses raw system calls, such as the reserve's `fallocate`, and it cannot drop unsynced data. |

A node starts, commits, syncs, commits, compacts, commits and stops, in 174 to 365 calls. The test gives each call an `EIO`, a lasting `ENOSPC` or a kill, on a tablet and on an
archive, and deletes the database never, before or afterwards. Each transaction adds its own power of two on two boards, so one count names the shown transactions.

The first full run had 4,608 executions and took 539 s on four threads. None lost a commit, showed a refused one, or failed to start again.
19 failed a check that was stricter than the manual: a full archive had truncated its write-ahead log, and then lost its database, so it lacked the
tablet's entry that its own commit followed. It holds that commit back until the next meeting. The test now expects exactly that.

Threads make a call's number vary slightly between runs, so CI's seeded sample of 144 is not quite the same calls each time.
