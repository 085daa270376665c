# Results of release 0.3

> Every figure that the manual of 0.3.0 published.

The figures that the manual of 0.3.0 published. Commands and options are those of commit `995f562`. [Results](../../docs/results.md) has the current ones.

Unless a row says otherwise, the commit is `272a4e1`, bytes are the whole TCP stream in both directions with TLS, and the satellite link has 20,000 B/s and a 700 ms
round trip. A command such as `benchmark join` stands for `ridgesync fleet benchmark join --scenario reference.jsonl`. That file is the project's reference
scenario (4,000 tablets, 20,000 boards, 2 million items), which is not in the repository. Without `--scenario`, the built-in generator makes a fleet of the same
size, whose figures differ somewhat.

| machine | hardware |
|---|---|
| quiet | A 32-core AMD EPYC virtual machine that ran only these measurements, some of them side by side. Its host has other tenants. |
| shared | The same type, shared with other work. Bytes are unaffected; times are high. |

## Catch-up after 48 hours

Target: at most 0.5 of Yrs's bytes for each tablet. **Met** by a tablet that catches up alone from an archive, and so gets [coalesced steps](../../docs/internals/protocol.md).
`benchmark catch-up`, quiet, the median of three runs. Yrs keeps neither atomicity nor causal order across boards.

| tablet | bytes | Yrs | ratio | s |
|---|--:|--:|--:|--:|
| 00000 | 123,511 | 296,440 | 0.42 | 8.0 |
| 00338 | 152,411 | 423,809 | 0.36 | 9.7 |
| 00800 | 103,334 | 250,181 | 0.41 | 6.7 |
| 01379 | 201,846 | 537,150 | 0.38 | 11.8 |
| 01800 | 147,831 | 341,279 | 0.43 | 9.1 |
| 02312 | 154,174 | 429,804 | 0.36 | 9.3 |
| 02800 | 128,810 | 324,314 | 0.40 | 8.0 |
| 03328 | 228,554 | 635,943 | 0.36 | 13.1 |
| median | 150,121 | 382,544 | 0.39 | 9.2 |

Yrs's bytes are the project's reference figures, whose median `cargo bench -p ridgesync-cli --bench yrs` reproduces within 0.4%. Each tablet ends its one meeting
with the archive's values. Peak memory is at most 53 MB on a tablet and 750 MB on the archive.

A relaying tablet with crew mates on Wi-Fi takes every entry with its dot. That stream and one cut alone are 0.46 to 0.54 of Yrs's bytes, so at least three of the eight
**miss** ([`codec_accounts`](../../docs/internals/codec.md#tools), shared).

Other workloads have a target of 0.6. `cargo bench -p ridgesync-cli --bench yrs -- --unshaped OPTIONS`, eight tablets, shared, one run:

| options | of Yrs: median (range) | result |
|---|---|---|
| `--hours 72 --seed 1` | 0.38 (0.36 to 0.42) | met |
| `--hours 72 --seed 3 --locality 0.3` | 0.43 (0.41 to 0.47) | met |
| `--hours 72 --seed 4 --uuid-ids` | 0.42 (0.39 to 0.43) | met |
| `--hours 72 --seed 5 --free-text` | 0.55 (0.51 to 0.64) | **miss** on one tablet |
| `--hours 72 --seed 2 --locality 0.3 --uuid-ids --free-text` | 0.605 (0.59 to 0.63) | **miss** on five |
| `--hours 73 --seed 7 --tablets 1000 --hot-boards 10 --hot-share 0.3 --free-text --delete-share 0.02` | 1.04 (0.92 to 1.12) | **miss**: no better than Yrs |

On hot boards, over half of the catch-up is values of tasks that have left the board, which [causal order needs](catch-up-floor.md).

## Links

| what | target | measured | result | command, machine, runs if several |
|---|---|---|---|---|
| Catch-up time beyond bytes / 20,000 | 2.4 s | 1.5 to 2.1 s | met | `benchmark catch-up`, quiet, 3 |
| Preparing the eight tablets | 10 minutes | 117 s with their catch-ups | met | `benchmark --unshaped` with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, quiet |
| Bytes until current with `"relay":true` | +5% | within 0.1% | met | `benchmark --relay --unshaped`, quiet |
| Metadata per delivered transaction | 4 B | 1.5 to 1.9 B, plus 2.8 kB per cut | met | `codec_accounts`, entry stream only, shared |
| Metadata per whole entry | 12 B | 4.1 to 5.5 B | met | the same |
| Reconnect with nothing new | 4 KB | 1,282 to 1,286 B | met | `benchmark small-syncs`, quiet |
| Live edit, with its acknowledgement | 150 B, one trip | median 62 to 64 B, at most 102 B and 362 ms | met | the same |
| Both after 100 restarts of each tablet | +10% | 1,281 to 1,286 B; median 62 to 66 B, at most 102 B | met | `benchmark small-syncs catch-up --unshaped --restarts 100`, shared |
| Median catch-up when those restarts fall within four days | none | 658 kB: [4 B for each restart in the fleet](restart-cost.md) | | the same |
| The same with 100 earlier restarts, and one a day | none | 193 kB | | the same with `--earlier-restarts 100 --restarts 4` |
| Bytes per transaction with 40,000 tablets | 1.25x | 1.26x (7.95 against 6.32 B); the download alone 1.23x | [**miss**](larger-fleets.md) | `ridgesync fleet benchmark --unshaped --tablets 40000 --hours 72 --items-per-board 20 --meeting-rate 0.01`, and 4000, quiet |
| Five crew mates, against the union of their boards | 1.3x | 1.26 to 1.27x | met | `benchmark crew --tablet tablet-00800`, quiet, 3 |
| The same with relaying, which is the default | 1.3x | 1.69 to 1.72x, which is 1.25x of the union's every entry | [**miss**](crew-download.md) | the same |
| Catch-up time beside relay traffic | +10% | +3 to +4%. The proxy does not delay TCP's handshake, so a real link shows more. | met | the same |
| Joining 400 boards | under their JSON with `zstd -19` | 510,209 against 520,915 B | met | `benchmark join --unshaped`, quiet |
| Relay data on Wi-Fi | fills 2.5 MB/s | 2.46 to 2.47 MB/s | met within 1.6% | `benchmark wifi`, quiet, 3 |
| Relay data on loopback | 1 million entries/s | 291,000, 413,000 and 610,000, falling with the host's load | [**miss**](relay-throughput.md) | the same |

## Tablet

`benchmark tablet` and `benchmark catch-up` side by side, quiet, three runs on eight tablets. Commits go through the HTTP API.

| what | target | measured | result |
|---|---|---|---|
| CPU of the process for the median catch-up | 100 ms | 145 to 150 ms | [**miss**](codec-cpu.md) |
| Memory for its boards, at start | 20 MB | 7.6 to 14.0 MB above an empty node; the process has 25 to 31 MB | met |
| The same after a catch-up and over 1,000 commits | 20 MB | 14.0 to 25.6 MB | [**miss**](tablet-memory.md) on 4 of 8 |
| Ready after start | 200 ms | 32 to 55 ms | met |
| Commit p99 above a bare fsync's | 1 ms | median 0.7 ms (0.4 to 2.7) | [**miss**](commit-latency.md) in 9 of 24 |
| Commit p99 during a catch-up | 10 ms | 2.8 to 7.1 ms; slowest commit 39 ms | met |

## Archive

`benchmark archive-load`: 500 satellite sessions that start at once, on 8 cores, quiet, three runs. The median catch-up has 147 to 150 kB, and p99 235 to 237 kB.

| what | target | measured | result |
|---|---|---|---|
| Time until current | none | p50 14.8 to 16.5 s, p99 22.8 to 24.0 s; the archive uses 92 to 96 s of CPU | |
| Peak memory | 2 GB | 1.44 to 1.47 GB | met |
| Each session's share of its link | 90% | at least 98.9% | met |
| Cost of a kill at the peak | one step per tablet | median 17 kB, at most 71 kB. A step is here a tablet's whole download: the median tablet loses 0.12 of its own, and the worst 0.59. | met |
| Restart after that kill | none | 2.4 to 2.8 s | |

## Library, HTTP API and command line

These have no targets. `benchmark features`, median milliseconds, one run with the engine of `7868d96`, shared at a load average of 45, where times under 20 ms vary
severalfold. The tablet is 00000, and the archive has 20,000 boards with 2.1 million items. HTTP includes the client's parsing. Most commands first load the fleet's
20,000 board names, which takes about 45 ms. An empty cell has no such call, or was not timed.

| | tablet: library | HTTP | CLI | archive: library | HTTP | CLI |
|---|--:|--:|--:|--:|--:|--:|
| Read one board | 0.07 | 0.5 | 52 | 0.05 | 0.5 | 44 |
| Read all boards (CLI: `export` as JSON lines) | 34 | 83 | 176 | 1,114 | 4,804 | 4,577 |
| Hash all boards | 12 | 14 | | 465 | 2,129 | |
| Search a board of 10,000 tasks | | 4.8 | | | 4.5 | |
| A rarely changed item with its last change | 12 | 3.4 | 57 | 136 | 146 | 195 |
| List boards | 3.8 | 17 | 91 | 5.8 | 22 | 81 |
| List conflicts | 0.1 | 0.7 | 54 | 14 | 17 | 66 |
| Status | 0.6 | 1.1 | 8.0 | 33 | 30 | 42 |
| Replay 5,000 change events | 7.3 | 33 | 103 | 12 | 38 | 101 |
| Commit 3 operations | 3.0 | 0.7 | 56 | 1.2 | 3.2 | 54 |
| Commit 10,000 operations on as many tasks | 53 | 93 | 205 | 47 | 72 | 212 |
| Join and leave 10 boards, offline | 16 | 1.7 | 206 | | | |
| Join and leave all other boards, offline | 24 | 17 | 338 | | | |
| Join them and download them on loopback | 14,754 | 14,168 | 12,836 | | | |
| Leave them again | 38 | 37 | 175 | | | |
| Compact; on the tablet, after that leave | 785 | 624 | 648 | 11 | 12 | 103 |
| `export` as CSV (131 MB on the archive) | | | 196 | | | 6,828 |
| `import` of that file into an empty node | | | 953 | | | 30,947 |

## Checks

Unless a row says otherwise, it is one run with the engine of
`272a4e1`, on a 32-core AMD EPYC virtual machine that other work shared. The acceptance suite and the reference scenario are not in the
repository; `fleet generate --tablets 4000 --hours 96` makes a fleet of the same size.

| what | target | measured | command |
|---|---|---|---|
| Acceptance cases | all, on three seeds | 60 of 60 on each | |
| [Promise audit](../../docs/internals/tools.md#promise-audit) | passes | 118 of 118 campaigns and cases; 32 of 32 upgrades under load from each of 0.1.0 and 0.2.0 | `audit/run.py --long` |
| Random executions of the core | no failure | 0 in 3,000 | `RIDGESYNC_SEEDS=0..3000 cargo test -p ridgesync-core --test model` |
| Small simulations with all faults | 100,000 seeds | all pass | `fleet campaign --seeds 100000`, on three machines |
| Hold-back memory | follows the writers | 28 kB for 400 writers, with 4,000 or 400,000 held back; 339 kB for 4,000 writers | `cargo test -p ridgesync --test hold_back_memory -- --nocapture` |
| Broken safety rules that the tests catch | all | 24 of 24 | `crates/ridgesync-core/tests/mutants/run` |
| Broken engines that the checker catches | all | 11 of 11; no false alarm in 10,000 seeds | `cargo test -p ridgesync-fleet measure_detection_rates -- --ignored`, release 0.1 |
| Fuzzed data files | no wrong answer | 0 in 100,000 | `cargo test -p ridgesync --lib -- --ignored`, release 0.1 |

The small simulations have no coalesced steps; the audit covers those.

## Simulated fleet

`fleet simulate` with [both shortcuts](../../docs/internals/tools.md#shortcuts), on the reference scenario: 4,000 tablets, one archive, 96 hours and 1.2 million
transactions. Each run has 0 violations, 0 undelivered transactions and 0 open joins. All 4,001 devices settle, and each task ends on one board.

| | target | mean satellite window of 240 s | 60 s (`a0d30f4`) | 60 s, seed 2 (`455a81b`) |
|---|---|---|---|---|
| Mean delay | lower bound + 2% | 19.32 h, +0.57% | 19.59 h, +1.58% | 19.59 h, +1.59% |
| p99 delay | lower bound + 2% | 49.41 h, +0.44% | 50.35 h, **+2.14%: miss** | 48.68 h, +1.44% |
| Peak hold-back | 5,000 | 3,324 | 4,384 | 4,189 |
| Repairs per conflict | 2 | 0.18 | 0.18 | 0.17 |
| Catch-up, mostly through a crew mate: p50, p99 | none | 9.3 s, 25.1 s | 9.5 s, 25.8 s | 10.0 s, 25.5 s |
| Catch-ups that their window ended, of about 13,000 | none | 0 | 4 | 9 |
| Join: p50, p99 | none | 7.2 h, 35.8 h | 7.4 h, 36.3 h | 7.5 h, 39.0 h |
| All bytes but operations, per transaction sent | none | 11.4 B | 13.3 B | 13.3 B |

The first run takes 18 minutes with its check, 18,600 s of CPU and 49 GB, against a target of 30 minutes and 64 GB. The engine was tuned on
seed 1 only. The shortcuts [lengthen the delay and understate metadata](#the-simulators-shortcuts). Hold-back has no hard limit, and a
[run on a lossy network](#a-lossy-network) exceeded the target briefly. [Ten variations](#variations) with 400 tablets keep
the same promises.

### Variations

`fleet generate --tablets 400 --hours 72` with the options below, played once each by `fleet simulate` at `272a4e1`. Every run has
0 violations, 0 undelivered transactions and 0 open joins. All live devices settle, and each task ends on one board.

| options | peak hold-back | repairs per conflict | mean delay above the lower bound | metadata per transaction |
|---|--:|--:|--:|--:|
| `--archives 0`, with `--sample-interval 16` | 16 | 1.09 | 0.0% | 28.8 B |
| `--archives 0 --tablets 200` | 0 | 0.81 | 0.0% | 25.8 B |
| `--archives 2` | 0 | 0.18 | 0.0% | 11.4 B |
| `--gateways --couriers 20` | 6 | 0.25 | 0.0% | 13.1 B |
| `--locality 0.2` | 387 | 0.17 | 0.0% | 11.7 B |
| `--uuid-ids --free-text` | 929 | 0.19 | 0.1% | 15.3 B |
| `--reassignments-per-day 0.2` | 0 | 0.17 | 0.0% | 39.9 B |
| `--window-s 10` | 4,476 | 0.16 | 17.2% | 24.9 B |
| `--relay-budget-bytes 100000` | 3,570 | 0.15 | 19.9% | 41.6 B |
| `--satellite-outage-hours 48` | 0 | 0.18 | 0.0% | 11.6 B |
| `--faults-per-day 1` | 2,880 | 0.17 | 0.1% | 16.0 B |

### The simulator's shortcuts

`fleet generate --tablets 400 --hours 48 --window-s 60`, one run each at `272a4e1`:

| | Exact | Sampling | Sampling and forks |
|---|---|---|---|
| Mean delay above the lower bound | 0.12% | 0.15% | 0.49% |
| p99 delay above the lower bound | 0.00% | 0.00% | 0.18% |
| Catch-up p50, p99 | 6.25 s, 12.55 s | 6.25 s, 12.55 s | 6.28 s, 12.38 s |
| Satellite bytes | 52.5 MB | +6.7% | +7.1% |
| Wi-Fi bytes | 2,792 MB | -6.0% | -1.2% |
| Metadata per transaction | 11.2 B | 10.5 B | 10.1 B |
| Repairs | 2,603 | 2,602 | 2,606 |
| Peak hold-back | 1,864 | 1,864 | 2,564 |
| CPU time | 969 s | 562 s | 414 s |

A campaign seed took about 0.2 s of CPU.

### The simulator against real processes

```sh
ridgesync fleet generate --tablets 15 --hours 60 | crates/ridgesync-fleet/scripts/real_time_scenario.py catch-up > short.jsonl
```

On this scenario of eight minutes, three seeds count 3.83 to 3.86 MB, and two runs of `fleet run --real-time` 3.72 and
3.73 MB (`272a4e1`). That is 3.1% more on average, against a target of 5%: 3.6% on Wi-Fi, and 0.8% on satellite links. The
runner's proxy does not delay the TCP handshake, so its sessions start one round trip earlier, which matters in windows of a few
seconds. Compressed `fleet run` has no live sessions, and is not comparable.

## Storage over a season

`fleet generate --tablets 20 --hours 1440` and `fleet simulate --storage-report`, from day 10 to day 59. Tablet figures are means.

| | with an archive | without |
|---|---|---|
| A tablet's relay data | level: 0.50 to 0.52 MB | |
| A tablet's log, which keeps its own entries for good | 2.2 to 3.5 MB | 2.6 to 20.4 MB |
| A tablet's growth per transaction of the fleet, log + boards | 22 + 45 B | 296 + 45 B |
| The archive's growth | 265 + 95 B | |

## Real machines

Each is one run on AMD EPYC virtual machines, whose speeds differ by up to a factor of 2 and whose traffic passes through
tunnels. The scripts are in `crates/ridgesync-fleet/scripts`.

On one machine of 8 cores, 400 tablets played 72 hours with 1,160 faults of all seven kinds. There were 0 violations and 0 undelivered
transactions, and all 362 surviving devices settled. The write rate is a third of the default, to fit the disk:

```sh
ridgesync fleet generate --tablets 400 --hours 72 --archives 2 --satellite-outage-hours 48 --faults-per-day 1 \
    --transactions-per-day 25 --output faults.jsonl.zst
ridgesync fleet run faults.jsonl.zst
```

### The whole fleet

4,000 tablets, two archives, 20,000 boards, 2 million items, 909,000 transactions in 72 hours, and a 48-hour outage:

```sh
ridgesync fleet generate --hours 72 --archives 2 --satellite-outage-hours 48 --final-relays --output fleet.jsonl.zst
ridgesync fleet run fleet.jsonl.zst --reorder-window-s 10800 --archive-sessions 400 ...
```

| | 1,000 machines of 1 core, `272a4e1` | 102 machines of 2 cores, `b5e292a` |
|---|---|---|
| Duration; failed sessions | 10 minutes; 0 | 15 minutes; 0 |
| Violations, undelivered, unreachable, open joins | 0 each | 0 each |
| Settled devices, of 4,002; each task on one board | 4,002; yes | 4,002; yes |
| Delay: mean, p99 | 30.93 h, 73.22 h | 31.10 h, 73.36 h |
| Its lower bound | 31.11 h, 73.36 h | 31.11 h, 73.36 h |
| Catch-up, computed from bytes: p50, p99 | 13.2 s, 85.4 s | 13.5 s, 82.0 s |
| Join: p50, p99 | 14.1 h, 69.5 h | 14.2 h, 68.6 h |
| Peak hold-back (target 5,000): tablet, archive | 3,764, 484 | 4,732, 859 |
| Repairs per conflict | 0.17 | 0.17 |
| Metadata per transaction | 11.3 B | 11.4 B |
| Tablet memory and disk: median (largest) | 70 (137) and 334 (357) MB | 68 (135) and 335 (359) MB |
| Archive memory and disk | 2.0 and 1.0 GB | 2.2 and 1.0 GB |

Each archive has a machine with 8 cores. The reorder window lets data arrive up to 3 hours early, so these runs do not
show how close to the bound the delay is. Hold-back is sampled after sessions. The outages are the only faults.

### A lossy network

Packets have 1,500 bytes, 2% are lost each way, and `limit_downloads.sh` gives each download 20,000 B/s, all below TCP
(BBR). Half of the tablets have a round trip of 700 ms, and half 1,400 ms. Tablets share ten machines of 2 cores.

```sh
ridgesync fleet generate --tablets 500 --hours 52 --archives 2 | real_time_scenario.py catch-up > peak.jsonl
ridgesync fleet run peak.jsonl --real-time --unshaped ...
```

| Run, at `272a4e1` | Machines | Catch-up: p50, p99 | Median bytes | Violations, undelivered | Peak hold-back |
|---|---|---|---|---|---|
| 80 tablets of the reference scenario fetch 48 hours | 11 | 12.0 s, 20.1 s | 144 kB | not checked | |
| 200 of 500 tablets start to catch up within 20 s | 12 | 10.5 s, 26.8 s | 140 kB | 0, 0 | **5,522** |
| The same with faults | 12 | 33.7 s, 108.4 s | 140 kB | 0, 0 | 3,614 |

The first run uses [prepared directories](../../docs/internals/tools.md#preparing-a-catch-up-yourself) and `ridgesync sync --no-relay`,
all at once. Its median catch-up takes 3.2 s more than bytes / 20,000 at 700 ms, and 6.2 s at 1,400 ms.

In the other two, 48 hours of writes take 160 s, and the catch-ups start at 200 s. The shorter catch-ups of the other 300
tablets are left out of the percentiles. After 360 s the network is unrestricted, and all 502 devices settle. The runner
falls a few seconds behind the busiest tablets while it writes the backlog, and skips up to 89 of their sessions.
The hold-back above the target of 5,000 is one sample of one tablet, which had 295 after another 2.4 s.

| Time | Machines | Fault |
|---|---|---|
| 201 to 352 s | 2 of tablets | Clocks wrong by +3 hours and -2 days |
| 203 to 313 s | 1 of tablets | Full disk |
| 205 to 280 s | 2 of tablets at a time | A partition from the archives, then a one-way partition in each direction |
| 206 to 236 s | 1 of tablets | Pause |
| 209 to 221 s | The first archive, and 1 of tablets | Power loss |
| 213 to 238 s | The second archive | Power loss, and an empty disk |
| 215 to 290 s | 1 of tablets | Replaced by a new machine |

The replaced disks took with them 115 transactions that no other device shows.

### Power loss

Twelve tablets and an archive on four machines of 4 cores are offered 321 transactions a second for 600 s, over live
sessions. Every 11 s one machine, or all four, loses power and its unsynced writes, and continues with `--resume`.

```sh
ridgesync fleet generate --tablets 12 --tablets-per-crew 1 --hours 240 --transactions-per-day 1625 |
    real_time_scenario.py live > live.jsonl
ridgesync fleet run live.jsonl --real-time --unshaped ...
```

| Run | Power losses (of the archive) | Acknowledged | Violations |
|---|---|---|---|
| `272a4e1` | 68 (17) | 181,698 | 0; none lost or undelivered |
| Control of 60 s with `fsync` as a no-op, `b5e292a` | 1 (0) | 18,862 | 33,018 |
| The same control | 2 (1) | 18,770 | 67,129, first on the archive |
