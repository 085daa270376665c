# Baseline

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
