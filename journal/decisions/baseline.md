# Baseline

> Commit `99d2743`, against which later versions are measured.

Commit `99d2743`: the first version whose catch-up is correct and within twice the bytes of Yrs. Later versions are measured against it.

```sh
ridgesync fleet benchmark --scenario reference.jsonl
```

The scenario is the reference generator's at its defaults (4,000 tablets, 20,000 boards, 2 million items), hours 24 to 72, `"relay":false`, 20,000 B/s and a
700 ms round trip. One run on a 32-core AMD EPYC virtual machine with a load average of 40 to 65, so CPU times are high. Preparing took 131 s. The
archive started in 2.2 s. Every tablet showed the archive's values at the end of its one meeting.

| tablet | bytes | of Yrs | uploaded | entries received | s | tablet CPU, ms | tablet peak, MB | archive CPU, ms | archive peak, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 00000 | 166,532 | 0.56 | 6,113 | 19,024 | 10.2 | 290 | 44 | 360 | 527 |
| 00338 | 209,377 | 0.49 | 5,970 | 23,311 | 12.4 | 510 | 50 | 510 | 578 |
| 00800 | 144,464 | 0.58 | 3,797 | 16,520 | 9.0 | 330 | 40 | 360 | 578 |
| 01379 | 279,275 | 0.52 | 4,642 | 31,469 | 16.1 | 610 | 57 | 660 | 641 |
| 01800 | 198,536 | 0.58 | 25,156 | 18,217 | 11.9 | 360 | 48 | 490 | 641 |
| 02312 | 217,689 | 0.51 | 5,319 | 23,565 | 13.0 | 570 | 54 | 640 | 642 |
| 02800 | 182,051 | 0.56 | 6,363 | 20,003 | 11.1 | 400 | 46 | 500 | 642 |
| 03328 | 323,535 | 0.51 | 5,148 | 35,976 | 18.2 | 740 | 63 | 620 | 657 |

Yrs's bytes are the given figures in benchmark-workload.md.

Before the context models (commit `48e1bf9`), the first seven tablets took 837, 1,139, 704, 1,580, 1,004, 1,173 and 906 kB: 2.7 to 2.9 times Yrs.

## Alternating runs

`99d2743` and `8ceb9b5` in turn, three runs each, on a 32-core AMD EPYC virtual machine that was otherwise idle. Each commit prepared its own directories.
A run is `fleet benchmark catch-up`. Beside it ran `small-syncs` and `wifi`, and after those `tablet` on the first four tablets. Cells list runs 1, 2 and 3.

| tablet | baseline, kB | `8ceb9b5`, kB | baseline, s | `8ceb9b5`, s | baseline CPU, ms | `8ceb9b5` CPU, ms |
|---|--:|--:|---|---|---|---|
| 00000 | 166.5 | 138.4 | 10.27, 10.22, 10.17 | 8.76, 8.84, 8.83 | 300, 280, 270 | 210, 260, 260 |
| 00338 | 209.4 | 181.9 | 12.47, 12.39, 12.33 | 11.00, 11.03, 11.07 | 450, 440, 370 | 310, 300, 330 |
| 00800 | 144.5 | 119.3 | 9.22, 9.13, 9.01 | 7.85, 7.83, 7.83 | 300, 290, 250 | 200, 160, 200 |
| 01379 | 279.3 | 242.6 | 15.91, 16.03, 15.93 | 14.16, 14.16, 14.25 | 530, 570, 470 | 450, 420, 420 |
| 01800 | 198.5 | 171.5 | 11.84, 11.85, 11.86 | 10.51, 10.51, 10.54 | 340, 410, 370 | 260, 290, 280 |
| 02312 | 217.7 | 201.4 | 12.72, 12.77, 12.81 | 12.01, 12.04, 12.01 | 410, 490, 470 | 340, 370, 350 |
| 02800 | 182.1 | 172.9 | 10.95, 11.03, 10.93 | 10.51, 10.68, 10.49 | 320, 390, 300 | 270, 250, 280 |
| 03328 | 323.5 | 302.3 | 18.10, 18.45, 18.14 | 17.13, 17.12, 17.18 | 600, 810, 720 | 550, 510, 530 |

Bytes differ by at most 24 between runs. Both commits precede the fix of the harness in `2ef051c` (benchmark-workload.md), so tablets after the first also
download the archive's unacknowledged repairs. With that error, `8ceb9b5` exceeds 0.5 of Yrs on 01800 (0.502) and 02800 (0.53).

| | baseline | `8ceb9b5` | |
|---|---|---|---|
| Relay data on loopback, 1,000 entries/s | 362, 378, 376 | 267, 289, 272 | worse |
| Relay data on Wi-Fi, MB/s | 2.45, 2.45, 2.45 | 2.37, 2.37, 2.36 | worse |
| Archive's peak memory after eight catch-ups, MB | 637, 661, 635 | 792, 899, 869 | worse |
| Largest peak memory of a tablet, MB | 62, 61, 62 | 64, 64, 66 | worse |
| Commit p99 in a catch-up, worst of four tablets, ms | 7.5, 9.8, 9.9 | 11.3, 17.8, 26.2 | worse |
| Commit p99 when idle, worst of four tablets, ms | 1.4, 3.3, 3.4 | 1.4, 1.5, 2.0 | ranges overlap |
| Ready, worst of four tablets, ms | 48, 68, 47 | 68, 59, 47 | ranges overlap |
| Reconnect after a restart, B | 1,259 | 1,265 | |

[relay-throughput.md](relay-throughput.md) and [commit-latency.md](commit-latency.md) trace the regressions in rate and latency. The relay download has 936,948 entries instead of 908,096, which agrees with a coalesced tablet fetching its own history afterwards.
