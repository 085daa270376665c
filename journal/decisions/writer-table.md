# Cuts bounded by devices

> Cuts whose cost follows the devices, not the restarts.

## Problem

Each restart that commits adds a writer to every vector. With 740,000 writers, the review of 0.3.0 measured 375 MB and 1.2 s at a
tablet's start, 18 ms per commit, 46 MB per session and a save point of 194 MB. A `DotSet` was one flat array of 11.5 MB, a state has
about 30 of them, and each commit copied two.

## Options

Only the last was built. The sizes of the others are estimates for 4,000 devices and 185 writers each.

| option | verdict |
|---|---|
| Chain each device's writers, keep the tips in a cut, and let membership be `Unknown` in a gap of the table | Its gain is a first contact without the table, which adds a condition to *Saved*. Without that, every device has the whole table anyway, and `Unknown` is a new safety rule for nothing. |
| A frozen base that peers agree on, plus a delta | Needs agreement, and has none without an archive. |
| Content-defined chunks, shared between sets | No table, but every device differs between two cuts, so each cut has a list of chunks and a tail per device: about 1 MB. A session has 8 cuts. |
| A local base up to the expired cut, plus a delta | The delta is 7 days of writers, 11 per device: 700 kB per cut. It cannot express `visible - expired` or coverage. |
| A table for each device's part of each set | Independent sets do not come to share one without a global interner. |
| Layers of added writers, with global positions | Append-only even for forks, but each look-up and count visits up to 180 layers. |
| **One local table with positions per device, and exact sets of spans and plain ranges** | Chosen. The table is no part of a set's meaning, so no safety argument changes, and a fleet without restarts has no table. |

Details that mattered:

- **The hash is a sum** of `h(writer, last) - h(writer, first - 1)` over the ranges, so it does not depend on how a set is divided. The table stores each
  device's total, and a span is hashed from its nearer end. The same hash shows in O(new writers) that one table starts like another.
- **A fork or an id without an ordinal** inserts rows between older ones. Converting a set then shifts runs of equal rows, for that device only.
- **serde has no context.** A visitor that attaches the table after loading would give wrong dots for a field that somebody forgets to list. A scoped
  thread-local covers every set in `State` and `Event`. The visitor remains for freeing old tables, where forgetting a field costs only memory.
- **An extension is a journal event.** Tying it to a save point would make an archive write every changed board first.
- **The wire form works on ranks** within each device's dots of the reference, so dropping 100 old writers is one number.

## Writer ids

Released ids use bits 0 to 55, and are keys of the log. The new 8 bits go on top, and `Ord` moves them below the device. The log's key for a
new writer is the device's highest old key with a suffix, so no block is rewritten.

| nonce bits | bytes per restart | risk per run that repeats an ordinal |
|--:|--:|--:|
| 32, no ordinal (0.3.0) | 5.0, from restart-cost.md | 2.3e-10 for each lost writer: 4e-8 for an emptied disk on day 120 |
| **26** | **4.18, measured** | 1.5e-8 |
| 24 | 3.93, by subtraction | 6e-8 |

The measurement is a unit test with 3 restarts at random among 150 entries, whose positions alone take 7 bits. The aim was 4 bytes. 24 bits would meet it, and
save 3 kB of a 48-hour catch-up, for four times the risk of a reused dot. I kept 26. A restore from a recent backup is riskier than in 0.3.0, and an emptied disk is safer.

## Measurements

At about `bac1b96`, with a script that is not in the repository. The commands only prepare the data.

One tablet with 365 boards in a fleet of 4,000, after 8.5 further days of meetings and restarts. The three columns have about 20,000,
200,000 and 740,000 writers, and three days of history each. Release 0.3.0 is in parentheses, prepared by its own binary. The
build had no link-time optimization. The machine had 32 shared cores, so wall times are left out.

```sh
ridgesync fleet generate --hours 72 --output fleet.jsonl.zst
ridgesync fleet prepare-catch-up fleet.jsonl.zst --tablet tablet-00000 tablet-00001 --restarts 4 --earlier-restarts 180 --output-dir day-120
```

| | day 3 | day 30 | day 120 |
|---|--:|--:|--:|
| Memory at start, MB | 39 (36) | 40 (120) | 44 (373) |
| CPU time of a start, median of 5, ms | 78 (73) | 101 (359) | 143 (1,146) |
| CPU time of a commit, median of 3 runs, ms | 1.4 (1.2) | 1.6 (1.9) | 1.2 (13.3) |
| CPU time of the 1.5 s around an expiry, ms | 74 (98) | 73 (629) | 100 (2,347) |
| Written by an expiry, MB | 4.9 (17) | 4.9 (154) | 5.1 (567) |
| Memory per subscriber, MB | under 0.03 (0.4) | 0.03 (3.3) | under 0.03 (11.6) |
| Memory per stalled read of all boards, MB | 0.75 (1.0) | 0.8 (4.0) | 0.8 (12.4) |
| Memory per empty board that was left, until its cut expires, MB | 0.2 (0.5) | 0.1 (3.5) | 0.2 (12.7) |

The first start after an upgrade converts a store of 0.3.0 with 740,000 writers:

| store | CPU time until the first commit | peak memory | memory at the next start |
|---|--:|--:|--:|
| The tablet above, with 10 left boards: 309 MB | 6.1 s | 535 MB | 45 MB |
| A freshly prepared tablet: 59 MB | 0.7 s | 81 MB | 36 MB |
| The archive: 815 MB | 8.7 s | 599 MB | 511 MB |

## Results

The changes were not measured one by one, except:

- The table alone, under the old sessions, passed `commit_cpu` (1.15 ms), `subscriber_cuts` and `season_state` (30 MB), but left 13 to 27 MB per session and
  45 MB per catch-up. Those sessions still listed the ranges of whole cuts.
- With the new sessions, whose sets move to the replica's present table, an idle session takes 0.2 MB, and two current tablets first meet in 7 to 27 kB.
- `short_windows` still failed then. The parts of a long cut were stored, but the next session proposed only the archived cut, so they were sent again.
- The first measurement of a start on day 120 was 148 ms against 86 ms on day 3, a third of it in loading the table. Reading the rows device by device
  gave 143 against 78 ms, which is no gain beyond the noise. The target of 1.25 times is missed.
- Removing expired entries 4,096 ranges at a time lowered the peak during an expiry on day 120 from 56 to 48 MB.
- The slowest commit during an expiry was 49, 137 and 122 ms on days 3, 30 and 120, against 173, 2,061 and 15,149 ms. At a load average of up to 100 that shows little.
- `archive_load` still fails, with 29 MB per catch-up. I assumed that something still listed the writers. It does not: 12 sessions peak at 482 MB with 720,000 writers,
  and at 424 MB without restarts. Most page faults of the sessions are in `History::select_entries`, and then in coalescing and the dictionary.

## Also found

- A cursor's digest listed every writer whenever a board was replaced. It now uses the set's hash.
- An empty board that was left kept its cut for good, since it has no heads that an archive could cover. It is now dropped with its cut's expiry.
- The cache of set operations for the simulator is gone. `Store::is_persistent` stays: it is a constant for the disk store.
- The prior that devices next to a known one are likelier to appear is removed. I did not measure its cost.

## Left

- A start reads and hashes the whole table. Storing each device's rows and hash as they are in memory would save that, but needs compaction.
- The encoder of a live session's pushes keeps the table of the session's start alive.
- A change stream with `include_cut`, and a read with it, list every writer, as the API promises.
