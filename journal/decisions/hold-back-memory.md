# Hold-back memory

> Memory for held-back entries follows the writers.

## Problem

After a long outage, memory for held-back transactions must follow the number of writers and not the backlog.

A simulated outage does not test that. With 100 tablets and 48 of 96 hours without a satellite link, no device held
anything back: the tablets share one incident, and carry its whole unarchived past. Resident memory of a process mixes
the replica with sessions and SQLite's cache. So a test builds the worst case directly: every entry follows the one before
it, across all writers, and the first arrives last.

## Figures

Bytes on the Rust heap, by a counting allocator, for a replica on the disk store
(`cargo test -p ridgesync --test hold_back_memory -- --nocapture`, d161541).

| writers | held back | replica | store | peak of a status request | peak while the backlog is applied |
|--:|--:|--:|--:|--:|--:|
| 400 | 4,000 | 27,364 | 0.2 MB | 0.4 MB | 0.9 MB |
| 400 | 40,000 | 27,364 | 1.6 MB | 3.9 MB | 1.8 MB |
| 400 | 400,000 | 27,364 | 1.1 MB | 2.0 MB | 1.8 MB |
| 40 | 40,000 | 6,564 | 0.2 MB | 0.2 MB | 1.5 MB |
| 4,000 | 40,000 | 338,404 | 2.1 MB | 4.0 MB | 4.0 MB |

The store's share is its buffer of recent entries, which is bounded. The test covers whole entries on the receiver. It
does not cover a held-back step of trimmed entries, or the sender of a catch-up, whose plan holds the response in memory.
