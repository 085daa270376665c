# Live queries across boards

> A query's updates are differences between two views, found by skipping shared chunks, with one dispatcher for all followers.

## Problem

An app that listed a crew's tasks board by board missed or doubled a moving task in 11 of 30 reads. One that read the boards of each change event
showed a task twice, because its reads were ahead of the queued events. The atomic alternative read 4.1 MB.

All timings are from a 32-core machine with a load average of 30 to 120, so the node's CPU time is the steadier figure. Items have four fields.

## Where an update comes from

Only the last option was built.

| option | verdict |
|---|---|
| The operations of each change's transactions | State transfers, snapshots, void copies and suffixes have none. A slow reader's cursor expires. |
| The change's boards, scanned again | Costs the size of the board, and needs a copy of each follower's rows. |
| Comparing the two views' boards | They share every unchanged chunk of 128 slots. One path for every cause, and a slow reader merges steps for free. |

A follower keeps its last board map and no rows. The persistent map's own diff compares values with `==`, which walked a board up to its first
changed slot, so `==` now skips shared chunks too. A commit with one follower takes 0.4 to 0.6 ms of CPU on 100 items, on one board of 40,000, and on 20,000 boards.

## Identity

The item tag `identity` was the first candidate for a row's key. It is not unique: two supplies that release 0.3.0 created with one id in one
transaction have the same tag. The key hashes the id and the birth, and for an item without a task's birth also the board. So a provisional task
that moves is removed and added in one event. A key that is both unique and stable for those would depend on the other boards' slots.

## Semantics that the interface left open

- A named board that is joining or absent fails the request, as a read does. A client that knows nothing of `joining_boards` would otherwise take an
  incomplete answer for a whole one. `allow_inactive_boards` reports them instead.
- `ne` is the complement of `eq`, so `status != done` includes a task without a status.
- **Wrong first choice:** `lt` compared folded text by code points, while `sort` put `Crew 9` before `Crew 13`. An independent test found the
  contradiction. Conditions now use the sort order, with ties broken so that `le` is exactly `lt` or `eq`.
- `limit` also works live, because the console on an archive needs a bounded list. The follower keeps 1,024 rows beyond the limit, and scans again when those run out.

## Scan time

CPU milliseconds of one HTTP query on 40,000 items. The development builds ran alternately, three times each.

| query | first version, dev | last, dev | with the table only, release | last, release |
|---|--:|--:|--:|--:|
| A number equals | 12.2 to 14.2 | 9.9 to 10.1 | 10.0 to 10.8 | 6.9 |
| ASCII text equals | 22.3 to 23.5 | 17.4 to 19.0 | 12.6 to 14.7 | 10.7 |
| Accented text equals | 128 to 135 | 22.4 to 24.4 | 16.2 to 17.3 | 13.3 |
| First 200 by text | 38 to 43 | 24 to 27 | 16.8 to 18.5 | 14.9 |
| Every row | 38 to 41 | 31 to 34 | 25.4 to 25.8 | 26 to 31 |

1. The worst gap was Unicode folding, 3 µs per value. A lazily built table holds the fold of each character that cannot combine with its
   predecessor. A test compares it with the full algorithm on the whole Basic Multilingual Plane. Text with combining marks or emoji takes the old path.
2. Reading a task's fields without its locations saved about 3 ms, less than the expected three quarters of the scan. It did not measurably help the output of every row.

Still above 20 ms: `search` (26 to 28), every row (26 to 31) and every row sorted by text (80). No index was built: it would cost each commit and each
tablet's memory, and a live query scans only once. An archive of 2 million items takes 0.3 to 0.7 s for a condition.

## Several threads

A scan of over 16,000 slots is divided by boards into up to eight parts, whose ordered rows are merged. Milliseconds through HTTP on 40,000 items and four cores, as the median and range of three runs.
The two builds ran on different machines, and each alternated only with 0.5.0.

| query | one thread | several |
|---|--:|--:|
| A number equals | 4.7 (3.7 to 6.5) | 3.3 (2.4 to 3.9) |
| First 200 by text | 16 (15 to 17) | 8.9 (7.7 to 9.8) |
| `search` | 28 (23 to 39) | 11.2 (10.6 to 13.5) |
| Every row | 25 (21 to 29) | 25 (23 to 32) |
| Every row by text | 59 (51 to 74) | 73 (70 to 80); 56 in one earlier run |

*Wrong guess:* that sorting in parts would help the last query. It gained nothing, and may have lost; that was not profiled. One thread still writes all rows, and one large board is still scanned by one thread.

## Many followers

At first each follower watched the published view itself. **Wrong guess:** that a wakeup would cost about 3 µs. It cost 8, and a commit's response queued behind all those tasks.

| 1,000 HTTP followers on 40,000 items, release | each watches | one dispatcher |
|---|--:|--:|
| CPU per commit that affects none, ms | 7.9 to 8.7 | 2.0 to 2.2 |
| That commit's latency, ms (0.5 without followers) | 6.8 to 8.3 | 2.7 |
| CPU per commit that affects all, ms | 23 to 24 | 24 to 26 |
| That commit's latency, ms | 13 to 19 | 5.1 to 5.7 |

The dispatcher compares two views once, tests the changed slots against each query, and moves the unaffected followers to the new view. Merely not waking
them would have let each pin an old view, and made its next comparison cost all changes since. Above 16 KiB of changed slots it wakes everyone, and their work goes to a bounded number of blocking threads.

## Bindings

Python lifts 40,000 rows in 1,398 ms. `find_rows_json` with `json.loads` takes 231 ms, so the bindings have both.
