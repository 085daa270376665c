# The archive's memory and CPU time in a shift change

> Who holds an archive's 3.2 GB in a burst, and where its CPU time goes. Local changes removed about 0.4 GB and an estimated 5% of that time. Both targets are still missed.

## Problem

For 200 `uneven` tablets an archive took 171 to 205 s of CPU and 3.1 to 3.3 GB, against targets of 140 s and 2 GB. No byte on the link was allowed to change.

All local runs use seed 811 and builds without link-time optimization, on a 32-core virtual machine at a load average of 60 to 440, without hardware counters. **Each is one run, and none
alternated.** Seconds of two runs differ by more than any change here, so a gain in CPU time is a share of a `perf` profile, relative to a function that did not change.
Live memory is from a sampling allocator, which records one backtrace for each megabyte.

## Memory

At the peak of 200 tablets, which is when the eight longest responses are planned:

| MB | before | remedy |
|---|--:|---|
| Boards, decompressed: the uploads touch nearly every chunk | 550 | None |
| The shared history, with its bodies | 340 | None |
| Eight planners: selections, differences and models | 550 to 600 | None |
| The encoders of the repairs, one in each waiting request | 390 | Freed after the last share |
| Free in glibc: the compressed boards that the start had loaded | about 280 | `malloc_trim` while mimalloc is in use |
| The futures of the sessions | 29 | The `Session` is boxed. |
| Free in mimalloc | 500 to 700 | None |
| The rest: SQLite, sets and buffers | about 300 | None |

| change | gain by itself |
|---|---|
| A request frees its encoder once no repair is missing | With 70 tablets they took 150 MB at the peak, and now 25 to 55. With 200 they now end 25 s after the first plan, where 150 MB had remained after two minutes. They still had 374 MB at that peak. |
| `malloc_trim` 2 s after each activity | Memory outside mimalloc fell from 421 to 139 MiB. It costs about 0.5 s of system time once. |
| The boxed `Session` | 29 to 14 MB, or 75 kB for each session |

Together the peak fell from 3,015 to 2,616 MiB with 200 tablets. That second run got less than one core, and was stopped after 300 s, long after its peak. Its boards of the start
were freed only as the planners began, and its requests still lacked repairs then, so the first two changes acted late. I infer that unfinished uploads held that view, and did not trace it. With 70 tablets and the first two changes,
still with a trim every 10 s, the peak fell from 2,248 to 2,064 MiB.

| not taken | 70 tablets: peak, MiB | system time while planning, of the user time |
|---|--:|--:|
| mimalloc's defaults | 2,064 | 2 to 4% |
| `MIMALLOC_PURGE_DELAY=25` | 1,916 | 5% |
| The same, and purging parts of huge pages (`MIMALLOC_ALLOW_THP=1`) | 1,810 | 7% |

In the last row the trim happened to precede the peak, which is 160 MiB of the difference. The rest would be paid in CPU time, whose target is also missed.

**The roofline** is about 1.4 GB: the boards, the history, and eight planners without free pages. Reaching 2 GB needs planners that allocate less: one that shares the history's
bodies, and encodes the difference board by board. Path compression needs the whole difference first, so that is no local change.

## CPU time

| share of the archive, % | 200 `uneven` | 2,000 `reference`, on a cluster |
|---|--:|--:|
| Coding slots, with priming | 46, of which text has 16 | 22 |
| Coalescing and path compression | 18 | 9 |
| The dictionary | 7 | 5 |
| Selecting | 5.5 | 4 |
| The writer, mostly repairs | 7 | 13 |
| Receiving uploads, bases and requests | 3 | 12 |
| Coding the cut of each first inventory | 1 | 8 |

| change | gain by itself |
|---|---|
| The `Interner` probes linearly, so the searches for the words of a text are prefetched together, also in the lexicon | The text model took 1.13 and 1.29 times as long as coalescing with 200 and 70 tablets, and now 0.74 and 1.08. That is 3 to 6% of the archive. |
| Field names are compared by their first byte before `memcmp` | Merging fields fell from 1.7 to 1.2%. |
| A range list keeps its size. A difference tests for an empty result first, and otherwise reserves its length. | Counting had 1%, and differences 5% with 2,000 tablets. The gain was not measured. |

A single `uneven` tablet downloaded 1,288,752 and 1,289,672 B before, and 1,288,565 and 1,289,415 B after.

The earlier attempt on the `Interner` (catch-up-cpu.md) removed two of three cache misses and gained nothing. This one keeps all three, and overlaps those of different words.

**The wrong guess** was that coalescing suffers from its list of 1.2 kB operations. Its memory is mostly the difference itself, about 20 MB for 1.5 MB on the link.

| not built | estimate |
|---|---|
| Freeing a request's encoder as soon as its wait ends, although a few repairs are missing | Up to 370 MB at the peak. A later share would start a second stream, which no test covers. |
| One pass over the entries for coalescing and the dictionary | 4%. They take other entries in another order, and the dictionary is built later. |
| Arrays in place of the two maps of `LexiconModel` | 1.5%, for 1.6 MB in every stream |
| Parsing a segment of slots once instead of twice | 0.8% |
| A cache of the first inventory | Up to 8% with 2,000 tablets, but only for equal baselines, which a benchmark has and a fleet need not |
| A cache of each board's difference | A tablet's own entries change its busiest boards. |

## Left

| | measured | target | roofline |
|---|--:|--:|--:|
| CPU for 200 `uneven` tablets, s | 164 before, on an idle machine; not measured after | 140 | 18, with zstd |
| Their peak, GB | 2.7 | 2 | 1.4 |
| 2,000 `reference` tablets, p99, s | 54 before, at 153 ms each under `perf` | 25 | It needs 88 ms each. |
| Among 40,000 writers, ms | 303 to 864 for six warm catch-ups, under `perf` | 400 | 28 |

- **The profile is flat.** Apart from the text model, no function has more than 3% by itself. Each target needs a cheaper format, or transfers that more tablets share.
- **Among 40,000 writers** a warm catch-up spends about two fifths on the encoder, a fifth on reading the bodies that exceed the history's 448 MiB, a sixth each on coalescing and sets,
  and a tenth on reducing heads.
- **The killed archive's tail** is unchanged, and I did not run it. Without a fault, an early tablet is current before the later uploads: one had 1,205 kB when it was current, and
  1,598 kB when it was complete. That difference matches the 444 kB. A tablet that resumes at the survivor has made a later request, and *current* includes all that the archive had by then.
  Removing the tail would change that meaning, so the same bytes only come earlier.
