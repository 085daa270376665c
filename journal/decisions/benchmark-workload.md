# The benchmark's workload

> Preparing an archive without playing the fleet.

## Problem

The catch-up must be measured on real processes against an archive that holds 900,000 transactions of 4,000 writers, without playing
three days of meetings. Stamps and dependencies cost bytes, so they must be those that real devices would write.

## Dependencies

A device depends on the maximal entries among those on its own boards. Reference scenario, 910,344 transactions, one core:

| method | time | dependencies: mean, p99, maximum |
|---|--:|---|
| Search the graph at each commit, only through the authors that the device has shown | 177 s | 3.45, 10, 21 |
| A vector clock for each entry that is still somebody's maximal one, freed by reference count | 55 s | 1.83, 4, 8 |

The search was meant to avoid 16 KB a vector. It was both slower and inexact: many causal paths run through boards that the device does not hold.
The second row also includes a faster slot search (items-and-repair.md).

## Stamps

A stamp has a counter only if an entry that it follows has the same second: 8% of the transactions. The initial boards are imported in
transactions of the largest size, as `import` would. That gives moved tasks few distinct creation stamps. A fleet that grew item by item has more, and
its catch-up costs more; that case has not been measured.

## Yrs

A Yrs document has one writer id, so each (board, writer) gets a document that applies the board's earlier updates first. Bytes for the
eight reference tablets, against the figures that the project started with:

| tablet | 00000 | 00338 | 00800 | 01379 | 01800 | 02312 | 02800 | 03328 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Here | 295,142 | 425,175 | 251,120 | 538,478 | 342,543 | 434,331 | 325,877 | 637,545 |
| Given | 296,440 | 423,809 | 250,181 | 537,150 | 341,279 | 429,804 | 324,314 | 635,943 |

The workloads differ in one way. Yrs sees no concurrency: the tablet's own transactions are part of the one history that it downloads. A ridgesync
tablet uploads its own as whole entries, and pays for the repairs that their conflicts cause.

## A harness error

The first version dropped the proxy as soon as the tablet reported a complete meeting. On the shaped link that lost the tablet's last
acknowledgement, so the archive's repairs stayed unarchived, and every later tablet downloaded them whole: tablet 02800 took 173,774 B as the seventh
and 143,938 B as the first (commit `b4a4492`). The proxy now stays until the reported bytes have arrived. The figures in baseline.md were taken before this fix.

## 500 sessions at once

At `99d2743` the median catch-up took 598 kB instead of about 200 kB. The archive repairs every uploader's conflicts under one writer, and its own entries
are unarchived until a peer stores them, so each tablet that is planned later gets all of them whole. With 100 tablets, one of them stored 265 such
entries, and 8% of their slices were on its boards. A tablet that arrived after the burst was not affected.
