# The disk store

> SQLite, the layout of the log, damage and a full disk. The causes of errors **superseded** by disk-faults.

## Problem

The replica needs a sparse log by dot and five key-value tables, with these costs:

| workload | aim |
|---|---|
| One local commit | p99 within 1 ms of a bare `fdatasync` |
| A catch-up: 22,000 entries of 1,500 writers in 20 commits | 30 ms of CPU |
| Relay data in long runs | 1 million entries a second |
| Planning a catch-up: 600,000 entries in 4,000 ranges | 50 ms |

It must also never mistake damage for absence. A scan that silently misses a row makes the device vouch for
entries that it does not hold, which is a wrong answer on a peer.

## Engine

SQLite in write-ahead mode. The project's earlier measurements had it equal to an append file on single
commits, with 6 MiB resident against 267 MiB for redb's defaults. A log-structured store of our own was
considered and not built: it would give the cheapest writes, but its compaction needs free space exactly
when the disk is full, and its crash recovery would be ours to prove.

## Layouts measured

Entries have 80-byte bodies. One run each, on a shared 32-core EPYC virtual machine with a load of 7 to 9.
Figures are CPU milliseconds. A and B were throwaway programs with a CRC per row, no overlap checks and no
entry parsing, so their figures are lower bounds. C is `cargo bench -p ridgesync --bench store`.

| layout | 600,000 in runs | scan of those | catch-up | 600,000 scattered | scan of those |
|---|--:|--:|--:|--:|--:|
| A. A row per entry, keyed by dot | 888 | 149 | 554 | 10,300 | 109 |
| B. A row per writer and commit, with an index by dot | 222 | 46 | 40 | 1,100 | 185 |
| C. Blocks of 16 KiB, and recent entries in appended rows (chosen) | 354 | 52 | 19 | 3,800 | not measured |

C's single commit has p50 0.23 ms and p99 0.76 ms, against 0.21 and 0.71 for the append. A scan of one entry
takes 14 µs, and opening after the catch-up 8 ms.

**A wrong guess.** B was estimated at 100 ms for the catch-up, since it seemed to dirty a page per writer, and
C was built on that estimate. Measured afterwards, B takes 40 ms: its rows are appended, and only a small
index is scattered. B also writes sustained scattered traffic 3.5 times as fast as C, which rewrites a whole
block to add 1 KB to it. And C only defers work: moving the catch-up's entries to blocks later costs 84 ms.

C stays for two reasons. An archive receives its entries a few at a time and scans them for every catch-up,
and B's scan then degrades to A's (185 ms) unless a compactor is added, which is C's merge again. C's blocks
have the same layout however the entries arrived. And B cannot tell a lost row from a hole in a sparse log.

Not built: cutting a block around each appended run, so that merges rewrite 4 KiB instead of 14. It would
halve the average block, and so slow the scans of the main job to speed up a rare workload.

## Detecting damage

SQLite has no page checksums.

| option | verdict |
|---|---|
| A checksum per row | Finds changed values. Misses a row that a damaged key, cell count or page pointer hides. |
| A VFS that checksums pages | Finds everything, but needs unsafe code, and a row on a bad page cannot even be deleted, so every flipped byte would mean a rebuild. Not built. |
| Row checksums, plus redundancy that reveals missing rows (chosen) | Blocks partition the dot space, commit numbers are consecutive, and a digest covers the key-value index. |

Neither covers the write-ahead log: SQLite takes a bad frame for its end, and drops acknowledged commits
without an error. An unsynced commit count beside the database reveals that.

Salvaging with SQL gives nothing when the header or the schema page is hit, although the device's own
unforwarded entries are then still on the disk and nowhere else. So they are also appended to a mirror file,
unsynced: one `write` per commit. With it the tests lose no acknowledged write to any single flip or
truncation, nor to deleting the whole database.

The mutation test flips a bit or truncates the file, then reads everything, writes and reads again. Its first
400 cases passed. The long campaign found a file that ends inside a value: SQLite reports an I/O error for
it, not corruption, so no recovery started and every meeting failed. After that fix, 100,000 mutations gave
the right answer or reported damage.

## A full disk

In write-ahead mode a delete needs free space, for its own frames and for the pending checkpoint. A reserve
file sized to the database is released first. Vacuuming to hand space back was left out: it needs space too,
and freed pages are reused anyway.
