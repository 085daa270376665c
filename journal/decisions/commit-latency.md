# Commit latency during a catch-up

> Short units of background work.

## Problem

A commit waits for the writer's current unit of background work. The target is a p99 of 10 ms, and the floor is one
unit plus one sync of about 0.8 ms. Logging each unit over 3 ms showed three long ones.

## Units

The largest of the eight tablets, on loopback, at a load of 70 to 100. Wall time of one run each.

| unit | before, ms | change | after, ms |
|---|--:|---|--:|
| Applying a coalesced step | 98 | It is applied to copies of the boards, 48 KiB at a time. The last unit swaps them in, and redoes only boards that a commit has changed. | at most 6 |
| Applying an ordinary step | 15 to 40 | The same. The entries are read once and kept between units. | 4 to 11 |
| A save point | not timed alone | The boards are written ahead of it, 256 KiB at a time | mostly under 10; slowest 23 |
| The flush after a step, with a journal record of 3.3 MB if it is coalesced | 26 | none | 23 to 35 |

Applying the step on the session's thread was the first plan. Units on the writer need no change to sessions, and serve
both kinds of step.

A board that is saved early is newer than the journal's start. Keeping two generations of rows would double the boards'
disk space. Instead the journal records `BoardsSaved`, at which replay resets the board to its row. A board that was left
is not saved early, since replaying the leave needs the old row; the model test catches that rule's removal.

A first test raced real commits against a step, and passed with the staleness check removed. Its replacement commits
between the calls of `advance`, and fails then.

## Result

`fleet benchmark tablet`, eight tablets a run. The first three runs were simultaneous and shared the disk with an
`archive-load`; they stall on the same tablets. The last ran mostly alone.

| commit | p99 in a catch-up: median (range), ms | within 10 ms | slowest, ms | idle p99 within 1 ms of a sync's |
|---|---|--:|--:|--:|
| `b39402b` | 15.1 (8.4 to 219) | 3 of 8 | 624 | 5 of 8 |
| `a93fadc` | 12.1 (3.1 to 295) | 3 of 8 | 492 | 5 of 8 |
| `a93fadc` | 11.3 (3.4 to 292) | 4 of 8 | 562 | 3 of 8 |
| `a93fadc` | 8.9 (3.2 to 13.2) | 6 of 8 | 23 | 5 of 8 |

Both targets are still missed on some tablets. The idle excess is 0.4 to 1.4 ms, with the HTTP request, and was not worked on.

## Left

These are still single units: the coalesced step's journal record, eviction, showing joined boards, and the part of a
step on one very large board.

## Release 0.3

A start no longer reads the mirror before the first commit (`baead5b`), a commit is answered before the checkpoint that it makes due (`4b10a3b`), and the HTTP
client starts no resolver thread for a numeric address (`652abfa`). I have no figure for each by itself. Together (release-0.3.md), the p99 in a satellite catch-up
is within 10 ms in 24 of 24 cases. The idle p99 still exceeds the fsync's by over 1 ms in 9 of 24, on a busy host and beside another benchmark.

Alone on a calmer host, two tablets in three runs exceeded it by 0.44 to 0.68 ms. The floor above a bare append is a request on loopback, four thread wake-ups and
several pages instead of one. The wake-ups probably explain why the host's load matters; a caller that wrote on its own thread would save two.

The bundled SQLite calls `fsync`. Built with `HAVE_FDATASYNC` and fat link-time optimization, the excess was 0.39 to 0.54 ms and the median commit no faster. That
is within the noise, and was not kept.

With `--unshaped` the whole catch-up takes under a second, so its p99 is nearly its slowest commit: 3 to 19 ms in four cases. The journal record is still one unit.
