# Results of 0.5.0 and of a build before 0.7.0

> The figures that the manual published until 0.7.0, for 0.5.0 and for a development build without that release's fixes.

*Pre-0.7* is a development build between 0.6.0 and 0.7.0, whose commits the history has only as `3e5e16ba`. Release 0.5.0 is `e7399e8`.
[Another entry](release-0.6-results.md) has every run, and calls that build 0.6.0. [Results](../../docs/results.md) has the current figures.

Unless a row says otherwise:

- A cell has the median and the range of three alternating runs of release builds. The machine is a 32-core AMD EPYC virtual machine that ran only these [commands](#commands), some side by side on separate cores.
- The fleet has 4,000 tablets, and nothing was tuned on its seed. [Test tools](../../docs/internals/tools.md) describes the workloads and the methods.
- Bytes are the whole TCP stream in both directions, with TLS. A link has 20,000 B/s and a 700 ms round trip.

## The main job

Tablets that were offline for 48 hours return. Seconds and bytes are until *current*. The `uneven` fleet has no gateways.

### Many tablets at once

200 `uneven` tablets, each on its own link, in a fleet whose tablets restart 1.5 times a day. An archive has 8 cores. Every run of pre-0.7 ended with equal values on all devices.
One run of 0.5.0 was stopped after 400 s, when all tablets were current. In the slowest run of pre-0.7, the cores waited 362 s in all for the virtual machine's host.

| | target | 0.5.0 | pre-0.7 | verdict | commit |
|---|--:|--:|--:|---|---|
| One archive: p99, s | 90 | 305 (245 to 308) | 85 (81 to 93) | **missed** in one run of three | `f25fe0c` |
| Median, s | | 103 (101 to 113) | 48 (44 to 57) | | `f25fe0c` |
| Median, MB | 0.75 | 1.88 (1.82 to 1.94), two runs | 0.62 (0.62 to 0.63) | met | `f25fe0c` |
| The archive's CPU time, s | 140 | 725 (669 to 782), two runs | 181 (158 to 216) | **missed** | `f25fe0c` |
| Its peak memory, GB | 2 | 5.9 (5.6 to 6.2), two runs | 3.0 (3.0 to 3.2) | **missed** | `f25fe0c` |
| Two archives: p99, s | | not measured | 78 (78 to 81) | | `f25fe0c` |
| One of the two is killed: seconds more for a tablet, median | 10 | not measured | 4.9 (2.3 to 6.0) | met | `f25fe0c` |
| The same, p99 | 10 | not measured | 26 (24 to 30) | **missed** | `f25fe0c` |
| kB more, median | 50 | not measured | 35 (34 to 36) | met | `f25fe0c` |
| The same, p99 | 50 | not measured | 500 (435 to 509) | **missed** | `f25fe0c` |

[Real machines](#real-machines) has 2,000 tablets at once and 500 on lossy links, which saturate one machine.

### The slowest tablet alone

`99d2743` is the [baseline](baseline.md). Its own benchmark plays the same scenario, without relay data, and cannot prepare these restarts.

| | target | `99d2743` | 0.5.0 | pre-0.7 | verdict | commit |
|---|--:|--:|--:|--:|---|---|
| `reference`, s | 13 | 19.7 (19.7 to 19.9) | 15.2 (15.2 to 15.3) | 15.2 (15.1 to 15.5) | **missed** | `f25fe0c` |
| kB | | 352 | 268 | 265 | | `f25fe0c` |
| With 1.5 restarts a day, s | 13 | not measured | 16.9 | 16.8 (16.8 to 16.9) | **missed** | `f25fe0c` |
| `uneven`, s | 60 | 177.0 (177.0 to 178.0) | 70.6 (70.6 to 70.7) | 67.2 (67.1 to 68.2) | **missed** | `f25fe0c` |
| kB | | 3,487 | 1,363 | 1,295 | | `f25fe0c` |
| With 1.5 restarts a day, s | 60 | not measured | 72.8 (72.6 to 73.0) | 69.1 (69.0 to 70.2) | **missed** | `f25fe0c` |

### Bytes against Yrs

The worst ratio among eight of the 1% of tablets that have missed the most, on an unshaped link, without restarts. Yrs gets [its best case](benchmark-methods.md#yrs), and keeps neither atomicity nor causal order across boards.
The tablets of pre-0.7, here and above, already have the fleet's [lexicon](../../docs/internals/codec.md#the-lexicon). The last two columns add its one download to this catch-up. *Heavy* is `open` with 1,000 tablets that write four times as much.

| workload | target | 0.5.0 | pre-0.7 | verdict | commit | lexicon, kB | pre-0.7 with the lexicon |
|---|--:|--:|--:|---|---|--:|--:|
| `reference` | 0.38 | 0.407 | 0.397 (0.397 to 0.398) | **missed** | `f25fe0c` | 2 | 0.40 |
| `text` | 0.5 | 0.522 | 0.465 | met | `f25fe0c` | 446 | 0.83 |
| `open` | 0.5 | 0.643 (0.643 to 0.655) | 0.542 (0.541 to 0.542) | **missed** | `f25fe0c` | 446 | 0.86 |
| `hot` | 0.5 | 0.609 (0.608 to 0.627) | 0.541 | **missed** | `f25fe0c` | 317 | 0.74 |
| `uneven` | 0.5 | 0.515 | 0.490 | met | `f25fe0c` | 446 | 0.66 |
| Heavy | 0.5 | 0.787 | 0.639 | **missed** | `f25fe0c` | 398 | 0.75 |

### Stalls and changes of address

Twenty `reference` tablets of a fleet of 200, on [packet links](../../docs/internals/tools.md#packet-links) without loss. The figure is the p99 of the seconds that a tablet loses, beyond the stall itself. 0.5.0 uses Cubic, and pre-0.7 selects BBR.

| | target | 0.5.0 | pre-0.7 | verdict | commit |
|---|--:|--:|--:|---|---|
| A stall of 5 s | 8 | 14 (9.4 to 20) | 3.4 (3.3 to 4.5) | met | `0979176` |
| A stall of 20 s | 8 | 27 (21 to 35) | 3.2 (3.2 to 3.5) | met | `0979176` |
| A stall of 70 s | 8 | 42 (34 to 44) | 3.3 (3.2 to 3.7) | met | `0979176` |
| A change of address | 10 | 114 (113 to 119) | 6.6 (6.3 to 6.8) | met | `0979176` |

Crews that share a lossy link **miss** both targets: [up to 28 s and 16 s](redial.md#takeovers), on a loaded machine.

## Season and fleet size

A start lasts until the first commit. The tablet's boards have the whole season's history, and every tablet has restarted 1.5 times a day ([method](benchmark-methods.md#a-whole-season)).

| | target | 0.5.0 | pre-0.7 | verdict | commit |
|---|--:|--:|--:|---|---|
| A tablet's start on day 120: MB | 48 | 130 | 77 | **missed** | `0979176` |
| Its CPU time, ms | 80 | 383 (371 to 400) | 109 (108 to 111) | **missed** | `0979176` |
| On day 180: MB | 48 | 175 | 94 | **missed** | `0979176` |
| Its CPU time, ms | 80 | 578 (562 to 604) | 151 (149 to 151) | **missed** | `0979176` |
| An archive's start with 20 million items on day 1: MB | 2,000 | 3,412 | 706 | met on day 1 | `0979176` |
| Its duration, s | 3 | 7.9 (7.7 to 8.6) | 0.97 (0.91 to 1.10) | met on day 1 | `0979176` |
| The same on day 180, with 40,000 tablets | 2 GB; 3 s | not measured | 17 GB, [extrapolated](compressed-slots.md#results) | **missed** | |
| Refill of an archive with 831,000 entries, s | 10 | 70 (69 to 71) | 33 (30 to 34) | **missed** | `0979176` |
| Its slowest commit, ms | 200 | 494 (462 to 567) | 304 (272 to 338) | **missed** | `0979176` |
| Its peak memory, MB | | 706 (698 to 717) | 944 (925 to 957) | worse | `0979176` |
| A tablet relays a backlog of 773,000 (0.5.0) or 830,000 entries: slowest commit, ms | 50 | 41 (31 to 44) | 38 (31 to 44) | met | `0979176` |
| Its duration on loopback, s | | 3.4 (2.8 to 3.6) | 4.5 (4.5 to 4.8) | worse | `0979176` |
| A meeting with nothing new among 40,000 writers: CPU time per side, ms | 4 | 23 (23 to 24) | 21 (18 to 22) | **missed** | `0979176` |
| Idle wake-ups per second, without discovery | 0.2 | 4.38 (4.10 to 4.50) | 0.47 (0.47 to 0.50) | **missed** | `f25fe0c` |
| A meeting with nothing new among 4,000 writers: CPU time per side, ms | | 6.3 (5.9 to 7.0) | 7.0 (6.8 to 7.1) | | `f25fe0c` |
| 160 catch-ups on unshaped links, from archives on two cores each: per second from one | | 8.0 (7.8 to 8.4) | 8.4 (8.1 to 8.4) | | `0979176` |
| From four archives, against one | 3 times | 2.0 (1.9 to 2.2) | 2.6 (2.4 to 2.7) | **missed** | `0979176` |
| A catch-up among 40,000 real writers: the archive's CPU time, ms, on a loaded machine | 400 | 4,850 (3,954 to 4,869) | 847 (542 to 876) | **missed** | `2adc517` |
| Its bytes, against a fleet of 4,000; the same per received entry | 1.1 times | 1.94; 1.43 | 1.94; 1.43 | **missed** | `2adc517` |
| CPU time per tablet in `fleet run` of 24 hours: 1,000 tablets against 200 | 1.25 times | not measured | 1.39 (2.6 and 1.9 s), one run | **missed** | `ae59b30` |
| `fleet simulate`, 4,000 tablets for 96 hours | 15 minutes; 32 GB | not measured | Stopped after 13 minutes, at 35 GB; one run | **missed** | `ae59b30` |
| Its delay above the lower bound | 3% | not measured | not measured | | |

Among 40,000 writers, the first two catch-ups after an archive's start read its history, and take 5 to 9 s of CPU time each. The row has the median of the next six.

An archive's start by its size, at `0979176`, in medians:

| | 0.5.0: MB | s | pre-0.7: MB | s |
|---|--:|--:|--:|--:|
| 2 million items, day 1 | 425 | 1.09 | 133 | 0.25 |
| 6 million | 1,086 | 2.57 | 258 | 0.40 |
| 20 million | 3,412 | 7.94 | 706 | 0.97 |
| 2 million, one incident of which is 120 days old | 706 | 1.95 | 253 | 0.45 |
| The same, 180 days | 804 | 2.28 | 287 | 0.49 |

## Features

0.5.0 has none of these. A Python client uses the HTTP API of nodes on four cores, with their files in memory.

| | target | pre-0.7 | verdict | commit |
|---|--:|--:|---|---|
| A query on 40,000 items, ms: 1% of them, by a number | 20 | 3.3 (2.4 to 3.9) | met | `f25fe0c` |
| The first 200 by title | 20 | 8.9 (7.7 to 9.8) | met | `f25fe0c` |
| A text search | 20 | 11.2 (10.6 to 13.5) | met | `f25fe0c` |
| Every item | 20 | 25 (23 to 32) | **missed** | `f25fe0c` |
| Every item, by title | 20 | 73 (70 to 80) | **missed** | `f25fe0c` |
| A commit and its update to a live query of 100; of 40,000 rows, ms | Independent of the rows | 0.88 (0.77 to 0.91); 0.89 (0.72 to 1.01) | met | `f25fe0c` |
| An alert behind 2.4 MB in each direction, from dialing: down; up, s | 5 | 2.19 (2.18 to 2.19); 1.83 (1.82 to 1.84) | met | `0979176` |
| A tablet's peak memory after an attachment of 1 MB; of 100 MB, in MB | Independent of the size | 38 (38 to 39); 41 (41 to 43) | met | `0979176` |
| The same for its archive | Independent of the size | 38 (38 to 39); 44 (44 to 46) | met | `0979176` |
| The tablet's disk use for 100 MB, against the size | 1.1 | 1.00 | met | `0979176` |

## Real machines

These ran on AMD EPYC virtual machines whose speeds differ by up to a factor of 2, and whose traffic passes through tunnels. Release 0.5.0 was not run there.
The journal has [every run](fleet-runs-0.6.md).

### Shift change

The tablets are `reference` ones, and each archive has 8 cores. Each direction of a link has its own 20,000 B/s. A cell has the median and the range of three runs at `f25fe0c2`.
After every run, all tablets showed the archive's values.

| p99 until current, s | target | pre-0.7 | verdict |
|---|--:|--:|---|
| 500 tablets in crews, two archives, 2% loss, 700 and 1,400 ms | 25 | 23.7 (22.6 to 26.8) | **missed** in one run of three |
| The same, and one archive loses power after 9 s | 10 more | 38.3 (36.6 to 42.6) | **missed** |
| 2,000 tablets with a link each, one archive | 25 | 45.5 (44.7 to 63.9) | **missed**: the archive takes 254 to 311 s of CPU time |

### Power losses

| | losses | result | commit |
|---|--:|---|---|
| 13 devices write on four machines | 76 | No violation. None of 103,859 transactions was lost or undelivered. | `2adc5178` |
| Archives and tablets of 0.5.0 migrate on four machines | 76, which interrupted 54 first starts | Every item is as 0.5.0 showed it. | `c849d6cd` |

[Test tools](../../docs/internals/tools.md#many-machines) has the commands for each machine. These make the scenarios and the data directories:

```sh
# Shift change: every eighth crew, or every second one without --second-archive
ridgesync fleet generate --seed 6207 --hours 72 --output reference.jsonl.zst
ridgesync fleet prepare-catch-up reference.jsonl.zst --restarts-per-day 1.5 --second-archive --output-dir prepared --tablet ...
# The whole fleet, played with --reorder-window-s 10800 --archive-sessions 128. The shorter run has --seed 6208.
ridgesync fleet generate --seed 6203 --workload uneven --incident-skew 0.3 --archives 2 --hours 72 --couriers 60 \
    --reassignments-per-day 0.07 --faults-per-day 0.7 --satellite-outage-hours 48 --final-uplinks --output fleet.jsonl.zst
# Power losses, played with --real-time --unshaped
ridgesync fleet generate --seed 6204 --tablets 12 --tablets-per-crew 1 --hours 240 --transactions-per-day 1625 |
    crates/ridgesync-fleet/scripts/real_time_scenario.py live > live.jsonl
```

## Commands

They need Linux, 32 cores, 128 GB of memory and 50 GB of disk. `OLD` is a release build of `e7399e8`, and `NEW` one of this release, whose test tools drive both.
Each release prepares its own data directories from the same scenario.

```sh
export RIDGESYNC=NEW PATH=$PATH:crates/ridgesync-fleet/scripts
compare_group() {    # $1 is the prepared group, and $2 the measured one
  compare_releases.sh prepare "$1" OLD "old-$1"
  compare_releases.sh prepare "$1" NEW "new-$1"
  for run in 1 2 3; do
    compare_releases.sh run "$2" OLD "old-$1"
    compare_releases.sh run "$2" NEW "new-$1"
  done
}
SEED=86413 compare_group costs costs    # stalls, season and fleet size, features
export SEED=86423
compare_group main main                 # many tablets at once, and the slowest alone
compare_group bytes bytes
compare_releases.sh prepare baseline BASELINE old-bytes    # a release build of 99d2743
compare_releases.sh run baseline BASELINE old-bytes

# Yrs's bytes and the lexicon's, for each workload
NEW fleet generate --seed 86423 --hours 72 --workload uneven --gateways=false --output "$PWD/uneven.jsonl.zst"
cargo bench -p ridgesync-cli --bench yrs -- --scenario "$PWD/uneven.jsonl.zst" --slowest --only-yrs
cargo run --release --example codec_accounts -- uneven.jsonl.zst --slowest

# 40,000 writers, and the same with --tablets 4000
NEW fleet benchmark --executable OLD --seed 86413 --tablets 40000 --hours 50 --from-hour 2 --to-hour 50 \
    --items-per-board 20 --meeting-rate 0.01 --unshaped --no-relay

NEW fleet generate --seed 86423 --tablets 1000 --hours 24 --final-relays --output run.jsonl.zst
TMPDIR=/dev/shm NEW fleet run run.jsonl.zst --reorder-window-s 3600
NEW fleet generate --seed 86423 --output fleet.jsonl.zst
NEW fleet simulate fleet.jsonl.zst
```
