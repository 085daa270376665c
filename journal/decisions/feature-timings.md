# Timings of features

> Times and bytes of small and large inputs, from development builds before release 0.7.0.

[Results](../../docs/results.md) has the current figures.
Unless a section says otherwise, a figure is one run on a 32-core AMD EPYC virtual machine that other work kept fully loaded, built without link-time optimization.
`fleet` stands for `ridgesync fleet`, and the satellite link has 20,000 B/s and a 700 ms round trip.

## Queries

One such build, with the files in memory and a load average of about 100. Median milliseconds on a tablet with at most 20,000 items:

```sh
fleet benchmark features --tablets 20 --items-per-board 100 --hours 12 --from-hour 4 --to-hour 12 --unshaped
```

| | library | HTTP | CLI |
|---|--:|--:|--:|
| One item of all boards | 2.4 | 2.9 | 11 |
| The first 200 by title | 3.3 | 5.1 | 13 |
| Every item, unparsed | 0.2 | 12 | 15 |
| From a commit to its update | 0.3 | 0.3 | 0.4 |
| The same for 1,000 live queries, read by one thread | 2.1 | 27 | |

Other sizes, with a Python client of `POST /v1/query` and tasks of four fields: the median time, and in parentheses the node's CPU time. [Another entry](pre-0.7-results.md#features) has 40,000 items.

| | 100 items | 2 million on 20,000 boards |
|---|--:|--:|
| `eq` on a number, 1% of the items | 1.1 (0.5) | 340 (317) |
| `eq` on accented text | 0.9 (0.3) | 683 (642) |
| `lt` on accented text | 0.5 (0.3) | 781 (705) |
| The first 200 by title | 0.4 (0.3) | 604 (589) |
| `search` | 0.3 (0.2) | 1,380 (1,280) |
| Every item | 0.8 (0.3) | 1,874 (1,023) |
| Every item, by title | 1.7 (0.6) | 7,557 (6,600) |
| From a commit to its update | 0.7 (0.6) | 0.7 (0.6) |
| A commit beside 1,000 unaffected live queries | 2.8 (2.1) | 2.4 (1.8) |

On 40,000 items, in earlier builds of this release: Python gets 1% of the rows in 23 ms, and all in 1,398 ms, or in 231 ms through `find_rows_json`. An update takes 0.4 ms.
The console opens **All items** in 300 ms, and shows an edit after 190 ms. Kotlin and Swift were not timed.

## Alerts

The delays are in virtual time on the satellite link with unlimited buffers, for 72 combinations of peers, directions and backlogs of 600 kB. The first two tables are from `68b0f81`:
`cargo test --package ridgesync-core --lib --test meetings -- alert --nocapture`.

| an alert or acknowledgement arrives | target | measured |
|---|--:|--:|
| After dialing, with 1.4 s for TCP and TLS | 5 s | 1.8 to 3.3 s |
| After it is sent during a transfer | | At most 3.1 s, and 3.8 s early in a catch-up |

These are the bytes that alerts add to a tablet's meeting with an archive after 48 hours. Each alert has 80 acknowledgements, and four are on the tablet's boards.

| fleet | `"relay":false` | relaying | relaying for 2,000 boards | each later meeting without news |
|---|--:|--:|--:|--:|
| 4,000 tablets, 200 alerts | 1,649 B | 2,086 B | 8,959 B | 27 to 29 B |
| 40,000 tablets, 2,000 alerts | 1,715 B | 2,215 B | 10,620 B | 27 to 29 B |

Median milliseconds on a tablet, from `fleet benchmark features --tablets 200` at `4e2512a`, with a load average of about 100:

| call | library | HTTP | CLI |
|---|--:|--:|--:|
| Send 40 bytes to one board, with the disk sync | 27 | 9.8 | 33 |
| Send 1,024 bytes to 100 boards | 11 | 7.6 | 34 |
| List one alert | under 0.001 | 0.06 | 19 |
| List about 900 alerts | 0.7 | 3.5 | 34 |

## Bundles

`ridgesync bundle export` and `import` on running nodes, from `f098cf2d`, in a tmpfs. The fleet has 4,000 tablets and the workload `uneven`, and the tablets have been offline for 48 hours.

| file | size | export | import |
|---|--:|--:|--:|
| A tablet's 215 transactions | 165 kB | 0.03 s | 0.35 s, with the reply |
| The reply, with 314 boards | 6.5 MB | | 0.70 s |
| Another tablet's 233 transactions, with a passphrase | 172 kB | 0.31 s | 0.92 s, with the reply |
| The reply, with 242 boards and a passphrase | 5.6 MB | | 0.57 s |
| An archive's 20,000 boards, to a tablet that has 546 | 188 MB | 4.3 s | 2.5 s |
| Three attachments, on a disk | 300 MB | 1.1 s | 1.1 s |

The tablets' peak memory is 100 to 109 MiB with a reply, and 263 MiB with the file of all boards.

## Attachments

Meetings of a tablet with an archive through the satellite link of `regressions/support/fleet.py`'s `Proxy`, with a development build:

| meeting | seconds | bytes |
|---|--:|--:|
| Idle, without attachments or with 51 archived ones | 2.2 | 766 up, 689 down |
| An upload of one byte | 2.9 | 875 up, 761 down |
| An upload of 1 MB | 55.6 | 1,012,668 up |
| A requested download of 1 MB | 54.8 | |
| An upload of 200 attachments of 5 kB | 56.2 | 1,026,900 up |

During a transfer of 5 MB, an edit or an alert arrives after 0.8 to 1.1 s, in eight samples of each and in both directions.

Milliseconds on loopback and a disk, in three runs at `f098cf2d`:

| size | `POST /v1/blobs` | a meeting that uploads it | `GET` |
|--:|--:|--:|--:|
| 1 kB | 9 to 20 | 41 to 45 | 2 to 10 |
| 2 MB | 26 to 35 | 53 to 98 | 7 to 11 |
| 100 MB | 435 to 488 | 560 to 682 | 318 to 404 |

Ten attachments of 100 MB raise the peak memory of a tablet from 31 to 36 MiB, that of a courier to 103 MiB, and that of their archive to 54 MiB.

## Backups and enrollment

From a development build of `737c7fa3`. A client commits without a pause during each of three backups, on the same disk.

| command | input | time | commits meanwhile |
|---|---|--:|---|
| `ridgesync backup` | A tablet of 0.1 MB | 0.05 to 0.08 s | |
| | An archive of 1.1 GB | 4.0 to 4.5 s, in 24 MB of memory | p99 9 ms, against 3 to 4 ms without; the longest 106 ms |
| `ridgesync enroll --names` | 10 tablets | 0.08 s | |
| | 4,000 tablets | 1.7 s | |

## Restricted boards

From a development build of `769d36a7`, through HTTP on loopback. Each item has a title, a status, a number and a boolean.

| | ordinary | restricted |
|---|--:|--:|
| Commit of one field | 1.8 ms | 2.0 ms |
| Query of 40,000 items | 12 ms | 13 ms |
| The same, first after a start | 20 ms | 320 ms |
| Join of 100 items | 1.5 kB | 22 kB |
| Join of 40,000 items | 0.23 MB | 8.2 MB |

| members of the group | `ridgesync withdraw` | bytes in each device's next meeting |
|--:|--:|--:|
| 10 | 0.05 s | 2.5 kB |
| 200 | 0.14 s | 19 kB |
| 1,000 | 0.35 s | 92 kB |

## Assignments

From a development build of `1d7d8e60`, on loopback. A tablet's `POST /v1/sync` with `"relay":false` brings a change, and the new boards of 10 items each.

| assigned boards | one is exchanged | all are exchanged |
|--:|--:|--:|
| 10 | 1.0 kB, 15 ms | 2.2 kB, 32 ms |
| 400 | 1.0 kB, 27 ms | 21 kB, 116 ms |
| 4,096 | 1.7 kB, 60 ms | 216 kB, 803 ms |
