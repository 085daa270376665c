# Who changed it: an index of the archive's history

> An archive's index from items to transactions.

## Problem

Three draws took a count from 40 to -4, and only the last could be seen. The log is ordered by writer, so an item's entries are found only by a
scan. The target is 200 ms on 36 million entries, which hold about 136 million changes of items, without slowing ingestion, and also for
directories of earlier releases.

## The index

Only the chosen design was built. The others were rejected on these estimates:

| option | why not |
|---|---|
| A B-tree in the store, written with each commit | A random page for each of 1.1 million postings a day, in the commit's path; a migration would insert 136 million rows. |
| A pointer to the previous entry in each slot | A format change, one dependent read per change, and nothing for migrated history. |
| A Bloom filter for each block | 450,000 filters to test for each query. |
| Immutable sorted segments, derived from the log in the background | Chosen. |

A segment names the dots that it covers, and a query scans `visible` minus those. That one rule handles a migration, a damaged file, the last 30 s, and a
tablet, which has no index. Merging is the same operation as building, because it reads the log again. Postings sort by id and then by board, and
carry the other board of a move. So following a task reads no entries, and an id that 20,000 boards use costs no more than another.

| 36 million entries, files in memory, load average 60 to 90 on 32 cores | |
|---|--:|
| Build, three runs | 94, 102, 107 s |
| Size; before postings had a birth hash | 2.12 GB; 1.85 GB |
| Item query over HTTP, median and maximum, three runs with the final bound | 13, 133; 11, 119; 12, 132 ms |

Wrong guess: the first version took 20 ms on a fleet of 20 tablets. An import has thousands of operations in one entry, and all were built to list 20 of
them. Counting the rest gave 3.7 ms.

`fleet prepare-catch-up` took 380 s for 3 million transactions, and ingesting copies of them 3 minutes for each. So the large archive got its other eleven copies written
straight to the log, under new writers and later stamps. A cold disk was not measured: a query reads about one page of each of 130 segments and one block for each change.

## Lost values

A `set` does not say what it overwrote, and entries carry no vectors. So "the winner's author had not seen it" is reachability in the dependency graph.

| option | result |
|---|---|
| Record the overwritten stamp in each `set` | Exact and free to read, but costs satellite bytes on every entry, and gives nothing for old entries. Not built. |
| Vector clocks computed while indexing | 16 kB for each entry that a later one can name. Not built. |
| Landmark cuts | Decide only pairs that are days apart. Not built. |
| Proofs from the item's own changes, then a bounded search | Chosen. What the bound leaves open is marked, and `exact` removes it. |

| bound in reads | maximum over HTTP | changes undetermined, of 9,604 |
|--:|--:|--:|
| 2,000 | 161 ms | 1,708 |
| 1,200 (chosen, for slack below 200 ms) | 133 ms | 2,345 |
| None (20 queries) | 1,225 ms | |

## Cost

At `f87e040`. Median and maximum, in ms, of 200 random queries (18 to 30 for the command line). The device query covers 48 hours.

| archive | query | Rust | HTTP | command line |
|---|---|--:|--:|--:|
| 20 tablets, 2,857 transactions | Item | 3, 9 | 4, 18 | 16, 21 |
| | Device | 1, 6 | 1, 12 | 12, 21 |
| 4,000 tablets, 36 million transactions | Item | 10, 150 | 11, 119 | 80, 212 |
| | Device | 17, 90 | 23, 150 | 63, 121 |

`cargo bench -p ridgesync --bench history -- DATA_DIR` times the first two interfaces. The figures are from a busy 32-core virtual machine
with the files in memory. The large archive is ten days from `fleet prepare-catch-up`, repeated twelve times under new writers. The command line
spends about 50 ms of its time on the names of 20,000 boards.

On that archive the index takes 2.1 GB beside a store of 9 GB, and is built in 107 s on one core with about 100 MB of memory. About a fifth of the changes have
`is_loss_undetermined`, and `exact=true` took up to 1.2 s. A device query reads all of that device's transactions, so its time grows with their number.

## Left

The prepared fleet is always connected, so it has no conflicts, and its paths are short. Its repeated tasks also arrive twelve times on each board, which
defeats the proof by a sole arrival. The share of undetermined changes in a large fleet with real outages is not measured. A true conflict whose winner had just
synced needs one read for each writer that was active between the two, which can exceed the bound. Recording the overwritten stamp would end all of this.
