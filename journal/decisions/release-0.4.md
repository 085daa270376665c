# Release 0.4 against 0.3

All runs used a 32-core AMD EPYC virtual machine that ran only these measurements, up to 24 of them side by side, which raises CPU times. Every `fleet benchmark` that
finished found the archive's values on its tablets.

## The catch-up of the slowest tablets

Three alternating runs at 20,000 B/s and 700 ms. The current generator wrote both scenarios, and `fleet benchmark --slowest` chose eight tablets. Each commit prepared its own
directories and ran its own harness. The two older commits ran at the same time, with `--relay`, which ends their meeting once the tablet is current. Each archive served two
tablets in turn on the reference, and one on the uneven workload.

| `--seed 1001 --hours 72`, 4,000 tablets | `99d2743` | `995f562` | `1062c22` |
|---|---|---|---|
| Until current, median, kB | 326.9; 326.9; 326.9 | 245.6; 245.6; 245.6 | **245.5; 245.5; 245.5** |
| Until current, largest, kB | 403; 403; 403 | 283; 283; 283 | **287; 293; 287** |
| Median, s | 18.7; 18.4; 18.6 | 14.8; 14.4; 14.4 | **14.8; 14.7; 14.4** |
| Slowest, s | 22.6; 22.3; 22.5 | 17.0; 16.5; 16.4 | 16.6; 16.9; 16.7 |
| Most time beyond the link time, s (target 2.4) | 2.6; 2.4; 2.6 | 2.9; 2.3; 2.3 | **2.7; 2.9**; 2.4 |
| Tablet CPU, median of five, ms (target: half of `995f562`) | 940; 670; 720 | 350; 240; 250 | **550; 590; 510** |
| Archive CPU, median of five, ms | 840; 730; 850 | 740; 700; 720 | **1,080; 800; 1,000** |

CPU time covers the whole meeting, so those rows leave out three tablets whose meeting went on after they were current: to 770 to 891 kB, 42 to 49 s, and 1.7 to 2.3 s of tablet
CPU. Each of the three met the archive right after a crew mate. Of the other five, four ended within 100 B, and one within 40 kB.

| `--seed 1002 --hours 72 --workload uneven --tablets 1000` | `99d2743` | `995f562` | `1062c22` |
|---|---|---|---|
| Until current, median, kB | 1,449; 1,449; 1,449 | 955; 955; 955 | 773; 773; 773 |
| Until current, largest, kB | 1,681; 1,681; 1,681 | 1,084; 1,084; 1,084 | 919; 919; 919 |
| Median, s | 75.3; 75.2; 75.1 | 50.4; 50.2; 50.2 | 41.1; 40.6; 40.6 |
| Slowest, s | 87.3; 86.5; 86.7 | 56.9; 56.5; 56.5 | 48.3; 48.9; 48.1 |
| Most time beyond the link time, s (target 2.4) | 3.3; 2.8; 2.9 | 2.9; 2.5; 2.9 | **2.9; 3.0**; 2.1 |
| Tablet CPU, median, ms (target: half of `995f562`) | 3,450; 3,115; 3,490 | 915; 830; 945 | **1,195; 1,390; 1,180** |
| Archive CPU, median, ms | 1,905; 1,690; 1,735 | 1,075; 830; 920 | **1,650; 1,125; 1,430** |

Seven of these meetings ended within 100 B after the tablet was current, and one at 1.13 to 1.18 MB.

So the uneven workload gains 19% of its bytes and time, the slowest tablets of the reference gain nothing, and CPU time is worse on both sides. I did not isolate the causes.

One run each of `37fa13e` with `--unshaped --slowest` and 4,000 tablets, where all eight tablets meet one archive in turn:

| | until current | whole meeting |
|---|---|---|
| Reference, seed 1001 | median 249 kB, largest 333 kB | four tablets: 236 to 366 kB; four: **778 to 867 kB** |
| Uneven, seed 1002 | median 1.25 MB, largest 1.41 MB | the first tablet: 1.41 MB; the other seven: **8.3 to 11.5 MB**, and 9 to 12 s of tablet CPU |

The likely cause of the long meetings is that a later tablet downloads data for the neighborhood of earlier ones. At 20,000 B/s, 11.5 MB take almost ten minutes.

## Crews and gateways

`1062c22`, the reference scenario above, three runs. The union of the crew's boards takes 80.7 kB.

| Five crew mates against their union (target 1.25) | equal addresses | distinct addresses |
|---|---|---|
| 20 ms | 1.27; 1.28; 1.29 | 1.28; 1.28; 1.27 |
| 40 ms | 1.29; 1.29; 1.29 | 1.29; 1.28; 1.29 |
| 120 ms | 1.27; 1.27; 1.27 | 1.28; 1.28; 1.29 |
| 700 ms | 1.26; 1.26; 1.26 | 1.28; 1.27; 1.26 |
| 1,400 ms | 1.26; 1.26; 1.26 | 1.27; 1.28; 1.27 |

Every figure is a **miss**. One run of `995f562` at 700 ms, on the scenario that its own generator makes from that seed, gave 1.65 with its defaults and 1.24 without relaying.

From a gateway, tablets 00000, 00012 and 00026 took 0.99 to 1.00 times the bytes and 0.96 to 1.04 times the time of their catch-up from the archive. The target is 1.1.

## Day 120

One run of `37fa13e`: the options of `measure_targets.sh season-120` and `season-3`, with `--unshaped --seed 1003` and only 400 tablets. The figures are for tablets 00000, 00052 and 00104.

| | day 3 | day 120 | target |
|---|---|---|---|
| Catch-up from the archive, `--first-contact`, kB | 134; 136; 93 | **208; 213; 149** | 1.15 times, plus 4 B per restart |
| The same after `--running-days 9`, kB | 133; 135; 93 | **206; 208**; not measured | the same |
| From a gateway against the archive, `--first-contact` | 0.99; 1.02; 1.05 | 1.06; **1.20; 1.51** | 1.1 |
| The same after `--running-days 9` | 0.99; **2.68**; 1.05 | not measured | 1.1 |
| First meeting of two current tablets, kB | 3; **79** | not measured | 60 |
| Memory per live session, MB | 0.67; 0.40 | not measured | 1 |
| Joining 400 boards, against their JSON under `zstd -19` | 0.78 | not measured | 1, plus 10 B per departure |

Day 120 takes 1.55 to 1.59 times the bytes of day 3, and the 1,200 restarts of 48 hours allow only 5 kB of that. The two days have different transactions, and I did not compare their counts.
Preparing day 120 took 451 s, and the run's timeout ended the remaining measurements.

## Simulated fleets

One run each of `37fa13e`: `fleet generate --seed 1004 --hours 48`, and `fleet simulate --sample-interval 16 --reorder-window-s 1800`. The targets are for 4,000 tablets.

| | target | 400 tablets | 1,000 tablets | uneven, 200 tablets |
|---|---|---|---|---|
| Satellite MB a day | 200, or 50 per 1,000 tablets | 12.8 | 44.5 | 2.9 |
| Mean and p99 delay above the lower bound | 2% | **5.1%, 2.7%** | **6.3%, 4.9%** | 0.1%, 0.0% |
| p99 catch-up, s | 13 on the reference | 10.8 | 11.3 | 44.7 |
| Peak hold-back | 5,000 | 4,054 | 4,094 | 0 |
| Violations; undelivered; boards that differ | none | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Devices settled | all | **1 of 401** | **1 of 1,001** | **1 of 202** |
| Threads; wall time, s; peak memory, GB | | 5; 286; 3.9 | 9; 391; 10.5 | 4; 267; 2.4 |

- Satellite bytes per tablet grow by 40% from 400 to 1,000 tablets, so these runs do not show that 4,000 stay within 200 MB.
- With a reorder window, two final rounds do not settle the tablets (uneven-workload.md), so these runs do not establish convergence.
- 400 tablets with `--gateways --archives 2` were still in the final phase after 461 s on 4 threads, at 4.9 GB, and were stopped.
- The uneven target of 1,000 tablets for 72 hours in 15 minutes and 16 GB was not run.
