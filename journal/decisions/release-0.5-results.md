# Results of releases 0.4 and 0.5

> Every figure that the manuals of 0.4.0 and 0.5.0 published.

The first section compares 0.5.0 with 0.4.0. All other figures are those of 0.4.0. [Results](../../docs/results.md) has the current ones. Unless a section says otherwise:

- A figure is one run on a 32-core AMD EPYC virtual machine that other work kept fully loaded, built without link-time optimization. That leaves bytes unchanged, and lengthens times.
- Bytes are the whole TCP stream in both directions, with TLS. The satellite link has 20,000 B/s and a 700 ms round trip.
- `fleet` stands for `ridgesync fleet`.

## Cost of the fixes in 0.5.0

0.4.0 is `fddf0b0`. 0.5.0 is `c695932`, or `ab4c517` in the last two rows. With the later fixes up to `c20dd47`, the tablet of those rows still takes 147.4 kB until current, on directories of 0.5.0. A cell has the median and range of three alternating runs, with link-time optimization, on a
32-core AMD EPYC virtual machine with ext4 that ran only these benchmarks. Each row is one tablet. The start and the commits were measured by themselves, and the rest side by side.

| | | 0.4.0 | 0.5.0 | change of the median |
|---|---|--:|--:|--:|
| Catch-up after 48 hours, `reference` | kB until current | 265.4 | 281.2 | +5.9% |
| | Seconds until current | 15.2 (15.1 to 15.3) | 16.0 (15.9 to 16.0) | +5.2% |
| | Tablet CPU, ms | 360 (339 to 385) | 407 (396 to 505) | +13% |
| | Archive CPU, ms | 819 (641 to 977) | 1,306 (1,217 to 1,373) | +59% |
| Catch-up after 48 hours, `uneven` | kB until current | 1,316.1 | 1,368.3 | +4.0% |
| | Of those, kB uploaded | 80.8 | 106.2 | +31% |
| | Seconds until current | 68.0 (67.9 to 68.1) | 71.8 (71.8 to 72.0) | +5.7% |
| | Tablet CPU, ms | 1,167 (1,093 to 1,188) | 1,586 (1,417 to 1,828) | +36% |
| | Archive CPU, ms | 2,195 (1,989 to 2,201) | 3,135 (2,992 to 3,162) | +43% |
| Joining 400 boards on day 30 | kB | 2,341.6 | 2,342.0 | +0.01% |
| Start of a tablet with 35,322 items | ms until ready | 24 (24 to 27) | 51 (50 to 69) | +109% |
| Commit through the HTTP API | p50, ms | 0.63 (0.58 to 0.70) | 0.91 (0.87 to 1.49) | +44% |
| | p99, ms | 0.93 (0.89 to 0.99) | 1.24 (1.20 to 2.67) | +33% |
| | p99 during a catch-up, ms | 3.8 (2.4 to 7.6) | 25 (5.4 to 32) | ranges overlap |
| First metered meeting on the data directories of 0.4.0 | kB until current | 138.0 | 147.4 | +6.8% |
| | kB of the whole meeting | 138.1 | 505.7 | +266% |

- **Bytes** differ by at most 0.11 kB between runs. On an unshaped link without `--prepared-dir`, 0.5.0 uploads 79.9 kB in `uneven`. That difference was not traced.
- **The catch-ups** use the satellite link. Each is of the tablet that has missed the most among 4,000, which is the first row of `--slowest`, and is the archive's first meeting after its start. They reuse data directories from `--prepared-dir`.
- **Commit latency** varies with the disk: the p99 of a plain append with `fdatasync` was 0.4 ms in five runs, and 0.7 ms in the slowest run of 0.5.0.
- **The upgrade** costs this tablet 358 kB once, after it is current, because it [downloads its boards again](../../CHANGELOG.md). On directories that 0.5.0 prepared, the whole meeting takes 147.6 kB.

```sh
fleet benchmark --seed 2029 --hours 72 --workload NAME --slowest
fleet benchmark --seed 2029 --tablets 200 --hours 720 --from-hour 672 --to-hour 720 \
    --replica-changes-per-day 0 --meeting-rate 0.001 --tablet tablet-00000 --unshaped join
fleet benchmark --seed 2029 --tablets 200 --hours 72 --tablet tablet-00000 --unshaped tablet   # TMPDIR must not be a tmpfs
# The upgrade: run this with 0.4.0, and then with 0.5.0.
fleet benchmark --seed 2029 --tablets 200 --hours 72 --tablet tablet-00000 --unshaped --prepared-dir prepared
```

## Catch-up after 48 hours

Targets: at most 0.5 of Yrs's bytes for each tablet until it is current, with medians of 0.33 on `reference` and 0.45 on `hot` and `uneven`. Yrs keeps neither atomicity nor causal order across boards.

Each tablet meets the archive alone and with default settings, on day 3 of a fleet without restarts whose other devices were always connected. The figures are for `0e07d84`, from which `d592463` differs only in a node's choice of allocator,
with link-time optimization, on a machine that ran only these benchmarks. Nothing was tuned on their seed.

### Against Yrs

```sh
cargo bench -p ridgesync-cli --bench yrs -- --seed 2029 --hours 72 --unshaped --workload NAME [--slowest]
```

*Typical* is eight tablets spread over the fleet, and *slowest* eight of the 1% that have missed the most.

| [workload](../../docs/internals/tools.md#generating-a-scenario) | tablets | kB: median, largest | Yrs, kB | of Yrs: median (range) | tablets above 0.5 | median's target |
|---|---|--:|--:|---|---|---|
| `reference` | typical | 148, 203 | 398, 551 | 0.367 (0.350 to 0.398) | none | 0.33, a **miss** |
| | slowest | 221, 254 | 606, 653 | 0.365 (0.351 to 0.390) | none | |
| `text` | typical | 406, 554 | 832, 1,143 | 0.485 (0.469 to 0.528) | 3, a **miss** | |
| | slowest | 600, 722 | 1,213, 1,350 | 0.478 (0.462 to 0.534) | 3, a **miss** | |
| `open` | typical | 536, 726 | 995, 1,328 | 0.540 (0.527 to 0.557) | 8, a **miss** | |
| | slowest | 769, 914 | 1,431, 1,564 | 0.542 (0.527 to 0.584) | 8, a **miss** | |
| `hot` | typical | 643, 746 | 1,281, 1,456 | 0.511 (0.481 to 0.558) | 5, a **miss** | 0.45, a **miss** |
| | slowest | 769, 830 | 1,515, 1,559 | 0.501 (0.494 to 0.548) | 4, a **miss** | |
| `uneven` | typical | 664, 1,221 | 1,346, 2,375 | 0.496 (0.413 to 0.514) | 4, a **miss** | 0.45, a **miss** |
| | slowest | 1,230, 1,298 | 2,451, 2,530 | 0.501 (0.492 to 0.513) | 4, and two at 0.500: a **miss** | |

The medians and maxima of the whole meetings are at most 1 kB higher. These tablets have met no other crew, so they download no relay data.

The share falls as a fleet ages, because Yrs's bytes grow. With `--workload uneven --tablets 400 --hours 720 --meeting-rate 0.001 --replica-changes-per-day 0`:

| typical tablets | kB: median, largest | Yrs, kB | of Yrs: median (range) |
|---|--:|--:|---|
| Day 3 | 467, 647 | 971, 1,308 | 0.471 (0.461 to 0.548) |
| Day 30: `--from-hour 672 --to-hour 720` | 482, 685 | 1,249, 1,679 | 0.379 (0.367 to 0.449) |

The journal has the [bytes by column](state-transfer-codec.md), and [what sending less would cost](forwarding-records.md).

### Against earlier versions

`fleet benchmark --seed 2029 --hours 72 --slowest`, on four of those tablets, each with an archive of its own. The earlier versions download no relay data. Each cell has the median tablet, and its range over three
alternating runs.

| | target | `reference`: 0.4.0 | 0.3.0 | `99d2743` | `uneven`: 0.4.0 | 0.3.0 | `99d2743` |
|---|---|--:|--:|--:|--:|--:|--:|
| kB until current | | 213 | 219 | 292 | 1,226 | 1,853 | 3,114 |
| Seconds until current | | 12.3 to 12.5 | 12.8 to 12.9 | 16.6 to 16.9 | 63.4 to 63.7 | 95.5 to 95.7 | 159 |
| The same, slowest tablet | | 14.8 | 15.2 | 19.2 | 67.3 | 99.1 | 164 |
| Seconds beyond the link time, worst of all runs | 2.4 | 1.8 | 2.1 | 2.3 | 2.4 | 3.2 | 3.4 |
| Tablet CPU, ms | half of 0.3.0's, a **miss** | 281 to 351 | 185 to 210 | 555 to 585 | 1,056 to 1,316 | 1,300 to 1,405 | 6,065 to 6,865 |
| Archive CPU, ms | | 517 to 677 | 415 to 520 | 535 to 765 | 1,807 to 2,167 | 1,375 to 1,570 | 3,030 to 3,235 |

## Crews and gateways

`fleet benchmark --seed 1001 --hours 72 crew gateway`, with 4,000 tablets, at `d592463` with link-time optimization:

| | target | measured |
|---|---|---|
| Bytes of five crew mates against their union, at five round trips, with equal and distinct addresses | 1.25 | 1.24 to 1.28, a **miss** in 9 of 10. The union takes 80 kB, and each further session about 5 kB. |
| Eight tablets from a gateway, against the archive: bytes | 1.1 | median 1.04; at most 1.11, a **miss** for one |
| The same: time | 1.1 | median 1.08; at most 1.19, a **miss** for three |

## A whole season

`SEED=1003 crates/ridgesync-fleet/scripts/measure_targets.sh season-3 season-30 season-120 fleet-size`, at `d592463` with link-time optimization, on
directories that a build of about `27a0106` had prepared. Each of 4,000 tablets restarts 1.5 times a day. The boards of the three measured tablets have the
season's whole history, and the tablets have run for eight days, or for one on day 3 ([method](benchmark-methods.md#a-whole-season)). A cell has
each tablet's figure, or their range. **Bold** figures miss their target.

| | target | day 3 | day 30 | day 120 |
|---|---|---|---|---|
| Writers in a tablet's cut | | 9,000 | 171,000 | 711,000 |
| Shown items; forwarding records of the first tablet | | 45,000; 3,000 | 63,000; 80,000 | 124,000; 329,000 |
| Catch-up after 48 hours, kB | 211; 211; 155 | 190; 189; 141 | 209; 210; 155 | **221; 217; 164** |
| The same, of Yrs's bytes | 0.575, plus 48 kB | 0.50; 0.49; 0.59 | 0.37; 0.36; 0.43 | 0.29; 0.28; 0.34 |
| The same, seconds until current | | 8.8 to 12.0 | 9.8 to 14.0 | 10.7 to 13.1 |
| The same, tablet CPU, s | | 0.3 to 0.4 | 0.6 | 1.0 to 1.3 |
| A crew of five with equal; distinct addresses, kB | 223; 226 | 200; 199 | **224**; 223 | **235; 235** |
| The same, against their union | 1.25 | 1.08 | 1.10 | 1.09 |
| From a gateway, against the archive: bytes | 1.1 | 1.03 to 1.04 | 1.03 to 1.05 | 1.04 to 1.05 |
| The same: time | 1.1 | 1.01 to **1.13** | 0.86 to 1.09 | 1.03 to **1.14** |
| Two current tablets' first meeting, until current, kB | 60 | 6.4 | 6.5 | 6.6 |
| The whole meeting, of two pairs. The second relays 7,300 entries. | 60 | 7; **85** | 16; **143** | 17; **162** |
| Joining 400 boards, MB, with its limit | Their JSON under `zstd -19`, plus 10 B per departure | 0.38 (0.56) | **1.66** (1.63) | **6.23** (4.81) |
| Memory at a start, MB | 40; 46; 64 on the three days | 36 to 39 | **55 to 64** | **106 to 132** |
| Memory per live session, after it has relayed, MB | 1 | 0.8 to 0.9 | **1.3 to 2.0** | **1.5** |
| CPU from a start to the first commit, median, ms | 1.25 times day 3 | 64 | **146** | **383** |
| CPU of a commit, median, ms | 1.25 times day 3 | 1.49 | 1.49 | 1.50 |
| Slowest commit during an expiry, ms | 1.25 times day 3 | 26 to 54 | **124 to 346** | **268 to 408** |
| What a new tablet downloads once, besides 42 kB of board names, MB | | 0.09 | 0.64 | 2.42 |

- **Limits of a catch-up** are 1.15 times its bytes on day 3 without restarts, plus 4 B for each of the 12,000 restarts in 48 hours. Without restarts the tablets
  take 142, 142 and 93 kB, and the crew 152 and 155 kB. So the restarts add 47 kB, or 4.0 B each.
- **Yrs** is `cargo bench -p ridgesync-cli --bench yrs -- --only-yrs` on the same scenarios, without restarts. Its bytes double over the season.
- **The limit of memory** is 40 MB plus 300 B for each further shown item of the first tablet, which is what one takes on day 3.
- **Forwarding records [do not expire](../../docs/internals/merging.md#expiry).** They cause most of the misses of joins, memory and starts ([journal](aged-boards.md)).
- **Ten times the fleet.** With 36,000 more devices whose entries are empty, and no restarts, the same catch-ups take 1.19, 1.19 and **1.29** times the bytes, or 1.21
  in sum. The target is 1.25.
- **A store of 0.3.0 with 740,000 writers** and three days of history migrates in 5.8 s of CPU and 555 MB on an archive, and in 0.7 s and 84 MB on a tablet.

## Headquarters

Milliseconds: the median and maximum of ten requests, or of three new tablets, with the files in memory. The engine is that of `a9ed2ea`, with the changes to these
features up to `25bddc7`. The bindings call the library, and were not timed by themselves.

```sh
fleet benchmark headquarters --console-dir crates/ridgesync/console --seed 1001 --tablets 20 --hours 72
fleet benchmark headquarters --console-dir crates/ridgesync/console --seed 1001 --hours 2880 --from-hour 2880 --to-hour 2880 \
    --full-traffic-hour 2856 --restarts-per-day 1.5 --replica-changes-per-day 0 --meeting-rate 0.001 --tablet tablet-00000
```

The large archive's preparation was stopped on day 79 of 120. It has 3,993 devices, 20,000 boards and 1.6 million transactions: 79 days of one incident, and
88,000 of the busiest device. A season of the whole fleet has 36 million. The fleet view's time in the console includes loading the page.

| | target | 20 tablets: library | HTTP | CLI | console | 4,000 tablets: library | HTTP | CLI | console |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Fleet view | 1,000, met | 0.05, 0.09 | 0.2, 0.3 | 11, 16 | 461, 621 | 13, 26 | 18, 36 | 80, 98 | 614, 834 |
| Holders of a transaction | 1,000, met | 0.3, 0.7 | 0.4, 0.5 | 8, 22 | 35, 48 | 317, 488 | 174, 267 | 153, 299 | 168, 366 |
| History of an item | 200, met | 3, 5 | 3, 5 | 16, 20 | 33, 45 | 13, 49 | 15, 54 | 43, 162 | 59, 103 |
| A device's edits in 48 hours (console: 24) | 200, met | 0.6, 4 | 1, 5 | 13, 24 | 52, 92 | 25, 44 | 44, 79 | 76, 118 | 47, 74 |
| Link costs of 14 days | | 0.3, 0.7 | 0.6, 1 | 11, 13 | 38, 80 | 50, 72 | 96, 138 | 508, 679 | 232, 339 |
| Rename a board | | 6, 7 | 5, 8 | 17, 21 | 63, 104 | 12, 2,426 | 16, 33 | 35, 60 | 65, 120 |
| Close a board | | 4, 8 | 8, 8 | 17, 26 | 53, 90 | 8, 127 | 8, 23 | 40, 56 | 64, 79 |
| List conflicts | | 0.2, 0.4 | 0.5, 1 | 11, 16 | 22, 39 | 85, 197 | 72, 188 | 111, 147 | 82, 110 |
| Accept a conflict | | 6, 8 | 7, 8 | 17, 63 | 39, 78 | 30, 54 | 32, 56 | 56, 71 | 50, 138 |
| Sort and filter a board | | 0.2, 0.3 | 0.5, 1 | 9, 16 | 72, 104 | 0.6, 3 | 2, 4 | 33, 44 | 147, 232 |
| A new tablet joins a board, on loopback | | 56, 60 | 68, 70 | 56, 57 | 232, 326 | 1,445, 1,983 | 1,438, 2,279 | 1,055, 1,180 | 1,540, 1,594 |

Of these features, only devices' reports add regular traffic:

| bytes added | target | measured | command |
|---|---|---|---|
| To a catch-up, by 256 carried reports: until current; whole meeting | 2% | below 0.1%; 1.1 to 1.5% | `fleet benchmark device-reports --unshaped --seed 1001 --hours 72` |
| To the satellite bytes of 400 tablets, at `a9ed2ea` | 5% | 0.8% | `fleet generate --tablets 400 --seed 1001 --hours 48`, and `fleet simulate` with and without `--no-device-reports` |
| The same for 200 tablets behind a gateway, at `9075839` | 5% | 4.4% | The same with `--tablets 200 --gateways`, and `--sample-interval 16` |

## Simulated fleet

Each run is `fleet generate OPTIONS`, played by `fleet simulate --sample-interval 16 --reorder-window-s 1800`. The window has no effect with two archives.
No finished run has a violation, an undelivered transaction or a differing board. All devices settled, except in the run with `--relays-only`: 4 of 806 after its two final rounds.

**The targets are for 4,000 tablets and 96 hours, and no such run has finished.** The bytes of a first day are lower than those of later days.

| `OPTIONS` | commit | delay above the lower bound: mean, p99 | p99 catch-up | satellite bytes a day | peak archived hold-back |
|---|---|---|---|---|---|
| Target | | 2%, 2% | 13 s | 200 MB, or 50 kB per tablet | 5,000 |
| `995f562`, 4,000 tablets | | 1.6%, 2.1% | about 19.6 s | 1,994 MB | |
| `--tablets 1200 --hours 48 --window-s 60 --seed 1007` | `d592463` | 1.6%, 0.6% | 9.8 s | 61.3 MB, or 51 kB: a **miss** | 2,880 |
| `--tablets 400 --hours 48 --seed 1001` | `d592463` | 2.1%, a **miss**; 1.9% | 11.0 s | 26.2 MB, or 66 kB: a **miss** | 2,903 |
| `--hours 48 --window-s 60 --seed 1003`: 4,000 tablets, stopped in the final phase | `2dca297` | not measured | 13.9 s, a **miss** | 281 MB, and 403 MB on the second day: a **miss** | not measured |

At `2dca297` a fault of the codec, since fixed, made a quarter of the state transfers start again. That run's bytes leave out TLS. Neighborhoods are 82% of them, and the
[journal](neighborhood-completion.md) has the rest.

| `OPTIONS`, at `ce1252f` | target | `995f562` | measured | peak archived hold-back |
|---|---|---|---|---|
| `--tablets 400 --hours 48 --locality 0 --stalls-per-hour 20 --seed 1006` | Mean delay 4% above the bound | 10.5%; p99 catch-up 110 s | 1.9%; 9.5 s, and 16 of 1,035 cut short | 2,861 |
| `--tablets 400 --hours 72 --workload uneven --seed 1004` | Mean delay 2% above the bound | 4% | 0.3% | 1,894 |
| `--tablets 800 --hours 48 --gateways --archives 2 --relays-only --final-rounds 2 --seed 1005` | 25 MB a day, or 5 MB for 800 tablets | 160 MB for 4,000, extrapolated | 5.7 MB per day with writes, a **miss**; delay 0.3% | 1,540 |

| the simulator's own cost | target | measured |
|---|---|---|
| The uneven workload, 72 hours | 1,000 tablets in 15 minutes and 16 GB | Not shown. 400 tablets took 21 minutes on 3 threads, and 4.7 GB. |
| 4,000 tablets | | 48 hours took about 2.6 CPU hours and 21 GB, before the final phase |

In the run of 400 tablets at `d592463`, a board listed a task as pending 4,400 times in 10 million deliveries, for 3.7 hours at the median and 23 hours at p99.

At `d592463` the 640 seeds of CI's campaigns keep every promise and take every named protocol path. With `--deadlines`, [9 of them](round-trip-check.md#closing-the-reviews-four-gaps) deliver a transaction
later than the checker's one round trip: a **miss**.

## Conflicts on busy boards

One simulation each of 40 tablets over 36 hours, at `d592463`. Neither had a violation.

```sh
ridgesync fleet generate --tablets 40 --hours 36 --workload uneven --seed 11 -o uneven.jsonl
ridgesync fleet generate --tablets 40 --hours 36 --workload hot --seed 7 -o hot.jsonl
ridgesync fleet simulate hot.jsonl
```

| | target | uneven | hot |
|---|--:|--:|--:|
| Conflicts; entries that repair them | | 1,476; 1,128 | 2,805; 1,194 |
| Repairs of one task per conflict, from a [trace](move-rules.md#from-7-repairs-to-34) at `5f4c06f` | 2 to 3 | 3.4, **missed** | 3.4, **missed** |
| MB on all links; kB a day on slow links | | 87; 213 | 104; 1,060 |
| Times that a device listed a task as pending | | 630 | 623 |
| Their median, mean and p99 duration | | 0.05 s, 4.1 h, 22 h | 0.5 s, 13 min, 4.8 h |

## Checks

| what | commit | result | command |
|---|---|---|---|
| Promise audit, quick mode, with the chains of relays | `bd89ad0` | 67 of 67 pass | `audit/run.py --binary BINARY --upgrades omit --seed 1001` |
| With gateways and a courier only | `bd89ad0` | 28 of 28 pass. Of 76 deliveries under load, 69 took at most the target of one round trip, and the others up to four: a **miss**. | `--only` the seven `gateways*` campaigns without a backlog, `--seed 1011 --seed-count 4` |
| With a backlog | `bd89ad0` | 2 of 2 pass | `--only gateways-backlog shared-transfers --seed 1021` |
| Upgrading from 0.3.0 under load | `bd89ad0` | 15 of 16 pass. In one, a tablet no longer started, which `6fce345` fixes. | `--previous-binary OLD --upgrades only --seed 1031` |
| Four of those campaigns, run by the author of that fix | `6fce345` | 12 of 12 pass | `--previous-binary OLD --only live-mesh tablet-loss live-archive-loss gateways --seed 1031 --seed-count 3` |
| Upgrading with those seven `gateways*` campaigns | `bd89ad0` | 6 of 7 pass. In one, a task stayed pending after a write-off, which `bdc1654` fixes. | `--previous-binary OLD --only ... --seed 1041` |
| That campaign, run by the author of the fix | `bdc1654` | 6 of 6 pass | `--previous-binary OLD --only gateways-write-off --seed 1041 --seed-count 6` |
| Every stage of CI, in 417 s with a warm build | `2ed855e` | All pass. | `.ci/run` |

The 118 audit runs that passed checked 78,551 acknowledged transactions and 95,916 reads. The [journal](promise-audit.md#second-audit-of-release-040) has 188 more, from just before the last fixes.

## Real machines

Each figure is one run on AMD EPYC virtual machines, whose speeds differ by up to a factor of 2 and whose traffic passes through tunnels. These
builds have link-time optimization. The journal has [the details](real-machines-0.4.md) and
[the runs of 0.3.0](release-0.3-results.md#real-machines).

### 500 tablets over lossy links

Every eighth crew of `fleet generate --seed 4101 --hours 72` has missed 48 hours, and all dial two archives of 8 cores
[at once](../../docs/internals/tools.md#catch-ups-over-a-real-network), with default settings. A crew of five shares 20,000 B/s. Half of the links have a round trip of 700 ms, half
1,400 ms, and 2% of the packets are lost each way. Each release prepared its own directories, with three days of history on the boards. Those of 0.4.0
also have a season's 720,000 writers and no baselines (`--earlier-restarts 180 --first-contact`); 0.3.0 could not prepare 500 such tablets on one disk.

| Seconds until current: p50, p99 | 0.3.0 | 0.4.0, at `d592463` |
|---|---|---|
| No fault | 44.1, 93.4 | 20.5, 51.4 |
| The second archive loses power after 10 s. Target: p99 at most 10 s higher | 53.4, 107.9 | 25.1, 47.0 |
| Both archives lose power and one its disk; partitions, a pause, wrong clocks, a full disk | 73.8, 153.7 | 49.3, 129.6 |

With 0.4.0 all 500 tablets had the archive's boards at the first comparison after each run. An earlier build had a p99 of 71.0 s without faults, so
single runs differ by more than that target's margin.

With 700 ms on all links and the second archive paused after 10 s, its connections open, they took 27.6 and 70.4 s at `d592463`, and all had the archive's boards.
That is a **miss**: without a fault, such links had taken 18.7 and 39.1 s at `80a8581`.

### One archive, 2,000 tablets

Every second crew of that scenario has missed hours 24 to 72, and uploads its transactions: 300,000 in all, which cause about 115,000 repairs. Each tablet
has a link of its own without loss, no crew session and no baseline. The archive has 8 cores, of which the tunnels leave it about 6.4.
[Test tools](../../docs/internals/tools.md#catch-ups-over-a-real-network) has the commands.

| | Seconds until current: p50, p99 | Peak above idle | For each tablet | Commit |
|---|---|---|---|---|
| Target | p99 30 | 3 GB | 1.5 MB | |
| Day 3 | 25.4, 37.2: a **miss** | 2.5 GB | 1.3 MB | `80a8581` |
| Day 3, and one crew in 14 changes all its boards | 38.8, 50.1: a **miss** | 2.8 GB | 1.4 MB | `80a8581` |
| The writers of day 120 | 37.7, 51.6: a **miss** | 3.1 GB, a **miss** | 1.55 MB, a **miss** | `80a8581` with `0e07d84` |

- Day 120 is `--earlier-restarts 176 --restarts-per-day 1.5`: 720,000 writers, but boards with three days of history. Day 30 has not been measured.
- The archive takes 100 to 150 ms of CPU time for each tablet until all are current, and rejects no connection. That relies on crews of five
  [sharing a transfer](../../docs/internals/protocol.md#shared-transfers). A tablet whose boards no other has takes about 300 ms.
- A tablet is current with what the archive had when it planned the response. Later uploads follow as updates, which in the second run took another minute.
  Then all 2,000 tablets had the archive's boards. The other two runs were ended before that, and so were their measurements of memory.
- These builds used mimalloc from the start. The release switches to it at 64 sessions, and has later changes to the codec. It has not run at this size.

### The whole fleet with faults

Two archives, 4,000 tablets, 20 gateways and 60 couriers run as 4,082 processes on 100 machines with 238 cores. No tablet meets an archive, and every second
crew meets only couriers. There are reassignments, a 48-hour outage and about 8,200 faults of all seven kinds. Traffic is a nineteenth of the default, and boards have
a fifth of the items, since every tablet relays all of it.

```sh
fleet generate --seed 4107 --workload uneven --transactions-per-day 4 --items-per-board 20 --meeting-rate 0.5 \
    --archives 2 --hours 72 --relays-only --couriers 60 --reassignments-per-day 0.07 --faults-per-day 0.7 \
    --satellite-outage-hours 48 --output fleet.jsonl.zst
fleet run fleet.jsonl.zst --reorder-window-s 10800 --archive-sessions 128 ...
```

| | Target | Seed 4107, just before `73e0caa` | `--seed 4109 --wifi-bytes-per-s 25000000`, at `0e07d84` |
|---|---|---|---|
| Violations | 0 | 0 in 1.8 million board reads | 0 in 1.8 million |
| Undelivered transactions; open joins | 0; 0 | 0; 0 of 226,499 | 0; 0 of 231,839 |
| Live devices that end with an archive's boards | All | All 3,767 | All 3,750 |
| Settled devices | All | 83, a **miss** | 35, a **miss** |
| Peak hold-back, unarchived transactions included | 5,000 archived | 2,810 | 9,451 on a tablet behind a courier, a **miss** |
| Mean delay above the lower bound | | 0.12% | 0.19% |
| Duration; CPU time and peak memory of the largest gateway | | 23 minutes; 3,004 s, 1.25 GB | 19 minutes; 2,222 s, 1.79 GB |

Both builds lack link-time optimization. A device is [settled](../../docs/internals/tools.md#the-checker) only if the checker can prove that meetings brought it everything. In the first run
its cautious estimate of their capacity prevented that. In the second the archive still changed during the last complete round trip, and the proof needs one after that. The count of undelivered transactions rests on the same proof, so the third row is the
evidence of delivery. `fleet run` does not record how many held-back transactions are archived.

### Power loss

```sh
fleet generate --seed 4102 --tablets 12 --tablets-per-crew 1 --hours 240 --transactions-per-day 1625 |
    crates/ridgesync-fleet/scripts/real_time_scenario.py live > live.jsonl
fleet run live.jsonl --real-time --unshaped ...
```

| Run | Power losses | Result |
|---|---|---|
| 13 devices on four machines, just before `0e380d9` | 78, of which 19 of the archive | 0 violations; none of 239,270 transactions lost or undelivered |
| An archive and a tablet of 0.3.0 migrate, on three machines, just before `a540763` | 15, of which 14 within a migration | Every item as 0.3.0 shows it |
