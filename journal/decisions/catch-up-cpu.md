# The archive's CPU time for a catch-up, in 0.6

> Recent history indexed by board, 16 planners, and cheaper coalescing and sets: 8 times faster among 40,000 writers, and 8 to 19% among 4,000.

## Problem

A warm catch-up cost an archive 230 to 490 ms on `reference` and 1.7 s on `uneven`, against rooflines of 28 and 90 ms. Among 40,000 writers it cost 4.3 s,
against a target of 400 ms. No byte on the link was allowed to change.

The shared history of archive-planning.md had one run for each writer. So a plan scanned every slice of the fleet, and a load made about ten passes
over all writers under one lock, also for an update of ten entries. Writers that did not fit were read from the log by every plan.

All times are CPU times on a shared 32-core virtual machine at a load average of 60 to 230, without hardware counters. *Fast* builds have no link-time optimization.

## The history

It is now a list of immutable *segments* of up to 65,536 entries. Each has stamps, dependencies, an index from board to rows, and optionally the bodies.

- A plan marks the rows of its boards in a bitmap, and copies them in stamp order.
- Above 448 MiB, segments that the request does not need go first, then bodies. Without bodies a plan reads only its own entries from the log.
- The first planner that needs a segment reads it, and the others read other segments meanwhile.
- New entries form short segments. Sixteen of about one size are read again as one.

| option | verdict |
|---|---|
| Bodies in board order | Not built. It needs each segment twice in memory, and entries with several boards must still be joined. |
| A limit that follows the machine's memory | Not built. The index of 6 million entries is estimated at 300 MB, and the bodies would take 1.4 GB of a 2 GB target. |
| Each board's difference cached | Not built. Tablets differ in their base, and each upload changes the cut. |
| A cached causal past, so that reducing heads reads few dependencies | Not built. It is the remaining work that is linear in the fleet. |

**40,000 writers:** 6.1 million entries, `catch-up --unshaped --no-relay`, eight tablets in turn, one run each. The old build is a release build, and the new one fast.
The new one also has the other changes below.

| | old | new |
|---|--:|--:|
| The first catch-up, which reads the log for itself, s | 11.4 | 12.6 |
| The second, which loads the shared history, s | 9.1 | 8.3 |
| The other six: least, median, most, ms | 2,541; 3,955; 5,215 | 410; 526; 703 |
| Peak memory, MB | 3,482 | 2,337 |
| Median bytes | 187,916 | 187,852 |

## Each change

| change | gain by itself |
|---|---|
| The history, and reducing heads without a search in the base for each writer | With 150 tablets in crews, selecting and heads fell from 16.6% of the archive's time to 10.1%. The first load has about 5 points of both. One profile each, release against fast. |
| Operations are parsed in place, since each has 1.2 kB. Slices are grouped by counting, ids are sorted by 16 bytes, and slots are scanned instead of searched. | Coalescing: 366 to 279 M instructions |
| Path compression parses only forwarding records again | 136 to 94 M |
| The dictionary records no write of a slot that the receiver lacks, and undoes each slot once | Building: 206 to 156 M. With encoding: 1,118 to 1,001 M. |
| Choosing a set's reference stops at a lower bound. Counting devices reads no writer table, and coding walks the reference once. | Sets had 14% of the archive's time. Not measured apart. |
| A dot is searched in the few entries outside a cut, instead of in the cut | `DotSet::contains` had 1.9%. Not measured apart. |
| A tablet compares the sizes of two cuts for each frame, instead of converting one to the other's table | That had 4.9% of a tablet's time. Not measured apart. |

Instructions are from callgrind on `codec_accounts`, for reference tablet 03990 with 30,729 entries. Its bytes, and those of an `uneven` tablet, are equal in every column.

Together, in three alternating runs of fast builds. The CPU time includes the first load of the history and the benchmark's comparison of the boards.

| `shift-change` | archive before, s | after, s | peak before, MB | after, MB |
|---|---|---|---|---|
| 24 `uneven` tablets, 8 cores, `--no-relay` | 35.0; 36.0; 33.9 | 29.7; 29.0; 29.7 | 1,480 to 1,515 | 1,379 to 1,457 |
| 150 `reference` tablets in crews, 2 cores | 20.5; 24.1; 22.9 | 18.5; 22.3; 21.1 | 1,070 to 1,092 | 1,037 to 1,087 |

## Planners

**The wrong guess** was that the limit could go. A planner selects all entries of a catch-up before it can shorten the response, and the budget for planned responses
must grow with the planners, or they shorten each other's responses. `progress/stalled_catch_ups_exhaust_memory`, with 40 backlogs of 100 MB, allows 3,000 MB:

| planners, each with a budget of 64 MiB | 8 | 16 | 32 |
|---|--:|--:|--:|
| MB | 1,189 | 1,936 to 2,169 | 3,867 |

The limit is 16. More needs a plan that reserves its memory before it selects, for which the index would need each entry's length. The throughput of 16 was not measured.
The thread that became idle last takes the next job, so a light load does not grow 17 allocator arenas. That was not measured either.

## What failed

**Strings of up to 11 bytes inside the interner's table** (c66dbc7b, branch `planner-interner`) should save two of three cache misses for each word. In three runs on `uneven`,
the text model and its look-ups had 984, 1,067 and 1,052 samples, against 936, 1,164 and 1,048.

## Left

| | measured | target | roofline |
|---|--:|--:|--:|
| `uneven`, each tablet, ms | 1,230 | 700 | 90 |
| `reference` in crews of five, each tablet, ms | 120 to 150 | 70 | about 6, a fifth of 28 |
| Among 40,000 writers, ms | 526 | 400 | 28 |

The first two include fixed costs of about a tenth and a fifth. The bursts of 200 and 2,000 tablets were not run with these changes.

- **`uneven`** is flat: encoding slots 41%, of which the text model has 15 points; coalescing 17%; selecting, with the first load, 8%; the writer 7%; the dictionary 6%.
  One pass for coalescing and the dictionary would save about 3%. The rooflines assume zstd, so half of the time would have to be paid in bytes.
- **In crews** the shared transfers are 40%. Each session still codes the archive's whole cut for itself, which was 4%.
- **The first two long catch-ups after a start** each read the whole span. Sharing from the first would save one of those reads, and cost the memory after a single catch-up.
- **The tablet** is nearly unchanged. In crews, decoding has 25% of its time, and applying 6%. Both overlap the download. The task index (5%) and the flush (13%) follow it.
