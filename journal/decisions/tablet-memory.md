# A tablet's memory

> Where a tablet's memory goes.

## Problem

The target is 20 MB for the boards, and only the whole process had been measured.

An empty node has 15 to 19 MB resident, of which 2 MB are heap and the rest is the executable. At start, the eight tablets
have 7.5 to 14.6 MB more, which includes the board names and the store's cache. `fleet benchmark tablet` reports that.
The largest has 16 MB more when it restarts after its catch-up, for 8.9 MB of boards on disk. So the boards meet the
target, and their layout was left alone. What is needless is the heap that a download leaves behind.

## glibc's settings

One run each. The heap is anonymous resident memory of the largest tablet, 11 s after its catch-up and after one
`malloc_trim`. The other two columns are from a relay download of 937,000 entries on a smaller tablet.

| mmap and trim thresholds | arenas | heap before and after the trim, MB | relay peak, MB | relay page faults |
|---|---|---|--:|--:|
| 512 and 128 KiB, as released, which never trimmed | per thread | 30, 24 | 59 | 166,000 |
| 2 and 4 MiB | per thread | 32, 26 | 70 | 63,000 |
| 4 and 8 MiB | per thread | 45, 33 | 82 | 8,800 |
| 4 and 8 MiB (chosen) | one | 30, 23 | 50 | 2,700 |

With one arena, threads reuse each other's buffers. A tablet trims every 10 s. An archive's planners run in parallel, so it
keeps its arenas, with thresholds of 1 and 4 MiB. Only the `ridgesync` binary sets these; an embedding application has its own allocator.

## Left

After a catch-up the largest tablet keeps 22 MB of heap more than an empty node, or 28 MB without coalescing, against 16 MB after a
restart. Fragmentation is the likely cause. The process peaks at 39 to 59 MB during a catch-up.

In release 0.3, `fleet benchmark tablet` also reads the resident memory after the catch-up, over 1,000 commits and a trim: 14.0 to 25.6 MB above an empty node, and over
20 MB on four of eight tablets. Turning off glibc's fast bins left the largest tablet's heap at 23.3 MB instead of 23.6.
