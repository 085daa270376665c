# The runs behind the results of release 0.6

> Every run of 0.6.0 against 0.5.0 and the baseline, with the choices of method and what was left out.

[Another entry](pre-0.7-results.md) has the medians and the commands. Cells here list runs 1, 2 and 3. The releases alternated, starting with 0.5.0, on a 32-core AMD EPYC virtual machine that ran nothing else.

## Method

The machine was available for about 100 minutes, so one run measures many rows side by side on separate cores. They still share caches and memory bandwidth.
Only the nodes whose commits are timed use the disk. The test tool is always 0.6.0's, which generates one scenario, and each release prepares its own directories from it.

| choice | reason |
|---|---|
| Starts use directories on which a node has run | A first start writes the board mirror, which no later one does. |
| The backlogs are the whole history, not 300,000 entries | The refill and the backlog then share one preparation. A longer backlog can only raise the slowest commit. |
| The empty meeting has 36,000 writers with empty entries | It depends on the cuts alone, and 40,000 real writers take 19 minutes to prepare. |
| Archives have two cores each in the comparison of one with four | The 160 tablets then have 24, and are not the limit. All four archives ingest every upload. |

## Costs: `0979176`, seed 86413

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Stall of 5 s: seconds more, p50 | 7.81, 9.27, 6.27 | 7.56, 7.92, 7.77 |
| p99 | 19.1, 24.6, 14.4 | 8.33, 9.51, 8.43 |
| Stall of 20 s: p50 | 29.3, 30.4, 31.6 | 22.5, 22.4, 22.1 |
| p99 | 41.2, 47.1, 55.5 | 23.2, 23.5, 23.2 |
| Stall of 70 s: p50 | 85.5, 90.8, 88.7 | 72.7, 72.4, 72.4 |
| p99 | 114, 112, 104 | 73.7, 73.3, 73.2 |
| New address: p50 | 105, 104, 103 | 5.93, 5.71, 5.76 |
| p99 | 114, 113, 119 | 6.33, 6.77, 6.57 |
| That run without a fault: p99 until current, s | 25.8, 29.3, 26.9 | 13.1, 13.1, 13.2 |
| Tablet's start, day 120: MB | 130, 130, 130 | 77.2, 77.0, 76.7 |
| CPU, ms | 400, 371, 383 | 111, 109, 108 |
| Day 180: MB | 175, 175, 175 | 94.2, 93.8, 94.4 |
| CPU, ms | 604, 562, 578 | 151, 149, 151 |
| Day 1: MB | 38.5, 38.5, 38.4 | 39.7, 39.7, 39.7 |
| CPU, ms | 44, 43, 45 | 20, 24, 24 |
| Archive's start, 2 million items: ms | 1,142, 1,051, 1,089 | 246, 250, 236 |
| 6 million | 2,574, 2,377, 2,589 | 432, 399, 371 |
| 20 million | 7,691, 7,944, 8,615 | 974, 1,099, 911 |
| Day 120 | 1,945, 1,909, 2,067 | 567, 440, 449 |
| Its MB | 706, 706, 705 | 248, 253, 265 |
| Day 180 | 2,278, 2,209, 2,278 | 490, 533, 478 |
| Refill: s | 69.8, 71.1, 68.7 | 33.8, 29.6, 32.7 |
| Entries received | 830,688 in each | 961,587, 954,402, 959,534 |
| Slowest commit, ms | 462, 567, 494 | 304, 272, 338 |
| Peak, MB | 717, 698, 706 | 925, 957, 944 |
| Tablet's backlog: s | 3.41, 2.82, 3.64 | 4.52, 4.82, 4.48 |
| Slowest commit, ms | 44, 31, 41 | 31, 38, 44 |
| Peak, MB | 75, 72, 73 | 80, 81, 82 |
| Empty meeting, CPU per side, ms | 23.5, 23.9, 23.2 | 20.9, 18.4, 21.7 |
| Idle wake-ups per second | 4.53, 4.55, 4.55 | 1.20, 1.18, 1.10 |
| Catch-ups per second: one archive | 7.78, 8.03, 8.37 | 8.06, 8.40, 8.39 |
| Four | 17.5, 16.5, 15.6 | 21.6, 20.0, 21.8 |
| Query, ms: `eq` | | 6.5, 4.7, 3.7 |
| First 200 by title | | 15.9, 16.8, 15.3 |
| Search | | 27.8, 39.4, 23.3 |
| Every item; by title | | 20.7, 29.0, 24.6; 59, 74, 51 |
| Commit and update, ms: 100 rows; 40,000 | | 0.75, 0.79, 0.81; 0.91, 0.97, 0.72 |
| Alert, s: down; up | | 2.19, 2.19, 2.18; 1.84, 1.83, 1.82 |
| Peak after 100 MB, in MB: tablet; archive | | 43.5, 41.0, 40.8; 43.7, 46.4, 43.6 |

A refill of 0.6.0 receives about 130,000 more entries than the archive has. I did not trace that.

## 40,000 real writers: `2adc517`, seed 86413

These ran on the shared machine, at a load average of 140 to 330. The preparation took 19 minutes for 0.6.0.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| The archive's CPU time, median of tablets 3 to 8, ms | 4,869, 4,850, 3,954 | 847, 876, 542 |
| The first two tablets, s | 8.8 and 8.6, 9.1 and 9.0, 8.4 and 8.6 | 6.0 and 8.6, 6.3 and 9.1, 4.9 and 7.4 |
| Its peak, MB | 3,605, 3,821, 3,599 | 1,306, 1,310, 1,253 |
| Median bytes, for 25,700 entries | 200,837, 200,863, 200,858 | 197,228, 197,108, 196,957 |
| The same among 4,000, for 19,000 entries | 103,663, 103,644, 103,696 | 101,689, 101,692, 101,704 |

The two fleets have other tablets, so the ratio of the bytes is rough. It is the same in both releases.

## Whole fleets: `ae59b30`, seed 86423

One run each, of 0.6.0 alone: three pairs would have taken the machine for over an hour.

| run | result |
|---|---|
| `fleet run`, 200 tablets, 24 hours | 378 s of the tablets' CPU, in 44 s. No violation, and nothing undelivered. |
| The same, 1,000 tablets | 2,633 s, in 238 s. No violation, and nothing undelivered. |
| `fleet simulate`, 4,000 tablets, 96 hours | Stopped after 780 s and 16,455 s of CPU, at 35.3 GB, before its check. It might have ended within 15 minutes, but not within 32 GB. |
| 400 tablets, 48 hours | Stopped after 70 s and 394 s of CPU, when the time was over |

## The main job: seed 86423

- 0.5.0 ran with one archive only. Its burst takes almost five minutes, and an [earlier run with a kill](shift-change-benchmark.md#first-figures) did not end in 300 s.
- The bursts had 28 cores. The single tablets ran meanwhile on the other four, started 10 s apart. The baseline ran beside 0.5.0.
- The unshaped catch-ups ran during the preparation, both releases side by side. They count only bytes.
- The lexicon's size is from `codec_accounts`. Deleting its rows from a prepared tablet, to measure a catch-up without it, failed: the tablet then started without its boards.

Yrs's bytes at `ae59b30`, in the order of the tablets below:

| workload | bytes | the lexicon's |
|---|---|--:|
| `reference` | 697016 662094 615174 606661 600625 609228 578729 570199 | 1820 |
| `text` | 1457082 1375476 1276093 1282737 1238045 1284481 1193051 1221199 | 446232 |
| `open` | 1511865 1454470 1425762 1488073 1498415 1499106 1287105 1471920 | 446189 |
| `hot` | 1781828 1673914 1738708 1734358 1726906 1713863 1566363 1667102 | 316786 |
| `uneven` | 2644554 2602470 2594679 2575740 2602977 2571010 2629870 2571463 | 446311 |
| Heavy | 4216414 4101486 4438139 4341815 3728235 4281139 4233464 4014354 | 398216 |

The runs are as `compare_releases.sh` summarizes them. A workload's line has the bytes of eight tablets, and a single tablet's has `TABLET:BYTES` and its seconds.
A burst has p50/p99/worst, and then each archive's CPU time and peak, and the tablets' CPU time.

### A first pair, at `ae59b30`

```text
# 0.5.0 and 99d2743
reference: 267582 253405 248491 247096 224455 243899 222467 217555
text: 704791 664107 641541 634372 583588 627679 575566 637976
open: 972160 799568 776542 851356 857792 804544 739296 798046
hot: 843282 892566 846602 839854 842781 845638 952950 880212
uneven: 1361194 1302769 1304871 1297365 1322903 1296184 1328986 1308904
heavy: 2760467 3064072 2785422 3088409 2933488 3023785 3081657 3103429
reference (19 s): 405:267956 15.19 s
reference-restarts (20 s): 405:314954 16.91 s
baseline-reference (22 s): 405:351533 19.76 s
uneven (75 s): 735:1363364 70.81 s
uneven-restarts (77 s): 735:1410655 72.74 s
baseline-uneven (181 s): 735:3487249 177 s
burst (281 s): s 102/255/267; bytes 1808904/4799956/5056846; - 701.3 s, peak 5610 MB; tablets: 998.5 s; all values equal after 270.4 s
# 0.6.0
reference: 265315 253265 244962 240005 224584 242359 220637 217644
text: 648410 614654 584850 584879 542088 584065 529796 570826
open: 824378 738180 720401 781478 790202 752497 664602 751566
hot: 801802 833569 811024 807145 808555 811682 857318 840900
uneven: 1292789 1252520 1251911 1245579 1272471 1244412 1276045 1259755
heavy: 2442250 2536706 2391697 2537739 2423237 2410768 2424764 2382671
reference (17 s): 405:265765 15.27 s
reference-restarts (18 s): 405:312794 16.82 s
uneven (70 s): 735:1296246 67.36 s
uneven-restarts (71 s): 735:1343535 69.33 s
burst (100 s): s 46.14/81.25/85.24; bytes 631370/1486431/1595080; - 163.6 s, peak 3209 MB; tablets: 240.7 s; all values equal after 92.2 s
two-archives (207 s): s 35.31/79.06/80.76; bytes 596858/1479418/1531276; kill: s 42.29/90.84/92.58; kill: s more 5.32/27.31/29.25; kill: bytes 669270/1699831/1705550; kill: bytes more 33152/508355/527156; - 89.0 s, peak 2740 MB; 113.3 s, peak 2777 MB; tablets: 262.6 s; all values equal after 93.2 s - kill at 17.9 s; 74.4 s, peak 2814 MB; 156.1 s, peak 2777 MB; tablets: 268.3 s; all values equal after 98.3 s
update_100=1.50 update_40000=1.37 eq=2.72 first_200=7.12 search=9.40 all=24.06 all_sorted=55.60
```

### Three pairs, at `f25fe0c`

The time limit of a burst was 400 s, which stopped the first of 0.5.0. In the six runs the cores waited 40, 362, 6, 18, 26 and 12 s in all for the host.
The empty meeting is among 4,000 writers. Later fixes of the engine were not measured.

```text
# 0.5.0 and 99d2743, run 1
heavy: 2775222 3063578 2782880 3087885 2933553 3023508 3062889 3102452
hot: 843472 895624 846256 839706 842637 845257 952751 879834
open: 971455 799638 776687 851367 856764 804503 739317 797864
reference: 267523 253381 248541 247000 224377 243827 222351 217554
text: 704788 664053 641539 634378 583438 627693 575512 637992
uneven: 1361183 1302701 1304919 1297339 1322946 1296076 1329106 1308911
reference (19 s): 405:267962 15.23 s
reference-restarts (21 s): 405:314958 16.93 s
baseline-reference (23 s): 405:351534 19.91 s
uneven (76 s): 735:1363366 70.73 s
uneven-restarts (78 s): 735:1410658 73.04 s
meeting_cpu_ms=5.90 wake_ups_per_s=4.50
baseline-uneven (182 s): 735:3487254 177 s
burst (stopped at 400 s): s 113.4/305.1/393.0
# 0.6.0, run 1
heavy: 2419029 2502576 2386177 2527839 2383491 2409510 2421474 2371131
hot: 801520 828878 810487 806929 808300 811210 847748 839898
open: 818336 735154 718785 779057 788431 752275 662032 751496
reference: 264841 253081 244322 238275 224468 242157 220460 217606
text: 647929 614522 583796 584561 542051 584052 529551 568427
uneven: 1292303 1252408 1251931 1245589 1272490 1244367 1275835 1259777
reference (18 s): 405:265369 15.47 s
reference-restarts (19 s): 405:312412 16.80 s
uneven (72 s): 735:1294542 68.15 s
uneven-restarts (74 s): 735:1341767 70.15 s
burst (125 s): s 57.11/93.33/93.78; bytes 631824/1486125/1543811; - 215.9 s, peak 2985 MB; tablets: 340.0 s; all values equal after 112.4 s
meeting_cpu_ms=7.09 wake_ups_per_s=0.47
two-archives (221 s): s 39.05/78.32/81.75; bytes 610450/1458868/1510289; kill: s 46.63/94.01/96.45; kill: s more 6.03/26.12/28.46; kill: bytes 671746/1674460/1728452; kill: bytes more 35310/435386/565637; - 124.2 s, peak 2748 MB; 123.2 s, peak 2721 MB; tablets: 321.0 s; all values equal after 97.8 s - kill at 20.0 s; 183.4 s, peak 2727 MB; 94.2 s, peak 2750 MB; tablets: 288.4 s; all values equal after 104.5 s
update_100=0.77 update_40000=0.72 eq=2.39 first_200=7.67 search=10.61 all=22.57 all_sorted=70.35
# 0.5.0 and 99d2743, run 2
heavy: 2775236 3063628 2788516 3084134 2933792 3023534 3081112 3103576
hot: 843392 892605 846457 839797 842788 845690 982653 880609
open: 990647 799773 776936 851408 856730 804450 739373 797971
reference: 267509 253381 248498 247036 224377 243855 222364 217555
text: 704927 664027 641561 634400 583516 627687 575535 637984
uneven: 1361110 1302751 1304903 1297451 1322918 1296104 1328996 1308911
reference (19 s): 405:267961 15.18 s
reference-restarts (21 s): 405:314958 16.94 s
baseline-reference (23 s): 405:351506 19.68 s
uneven (75 s): 735:1363368 70.60 s
uneven-restarts (78 s): 735:1410685 72.63 s
meeting_cpu_ms=7.02 wake_ups_per_s=4.38
baseline-uneven (182 s): 735:3487224 177 s
burst (276 s): s 101/245/253; bytes 1818134/4600072/4752740; - 668.6 s, peak 5597 MB; tablets: 955.5 s; all values equal after 259.5 s
# 0.6.0, run 2
heavy: 2418062 2503083 2386710 2527562 2383926 2409636 2421213 2371171
hot: 801520 829098 810503 806970 808415 811250 847564 839868
open: 818811 735169 718810 778871 788385 752266 662036 751311
reference: 264807 253167 244301 238262 224468 242212 220549 217650
text: 647929 614493 583774 584469 542083 584139 529439 568404
uneven: 1292241 1252407 1251831 1245589 1272487 1244402 1275832 1259832
reference (17 s): 405:265442 15.12 s
reference-restarts (19 s): 405:312387 16.86 s
uneven (70 s): 735:1294544 67.22 s
uneven-restarts (71 s): 735:1341667 68.97 s
burst (109 s): s 47.69/85.44/86.05; bytes 617580/1529518/1563995; - 181.0 s, peak 2954 MB; tablets: 281.6 s; all values equal after 100.4 s
meeting_cpu_ms=7.04 wake_ups_per_s=0.47
two-archives (223 s): s 39.15/78.45/82.42; bytes 616188/1454240/1538314; kill: s 42.86/88.62/94.15; kill: s more 2.28/23.86/29.85; kill: bytes 667356/1635921/1728861; kill: bytes more 36149/499899/548113; - 107.1 s, peak 2821 MB; 113.5 s, peak 2763 MB; tablets: 284.2 s; all values equal after 93.9 s - kill at 18.9 s; 73.6 s, peak 2778 MB; 158.3 s, peak 2785 MB; tablets: 272.0 s; all values equal after 110.3 s
update_100=0.91 update_40000=1.01 eq=3.87 first_200=8.87 search=11.22 all=25.37 all_sorted=80.50
# 0.5.0 and 99d2743, run 3
heavy: 2775284 3063760 2784894 3084440 2933702 3025651 3081223 3103791
hot: 843388 895586 846274 839684 842528 845285 953162 879677
open: 972229 799514 776514 852912 856684 804522 741461 797849
reference: 267550 253381 248455 247049 224377 243856 222340 217586
text: 704806 663999 641539 634399 583488 627647 575513 637983
uneven: 1361237 1302783 1304973 1297368 1322837 1296026 1328968 1308855
reference (19 s): 405:267961 15.29 s
reference-restarts (20 s): 405:314958 16.90 s
baseline-reference (22 s): 405:351510 19.66 s
uneven (75 s): 735:1363367 70.64 s
uneven-restarts (77 s): 735:1410648 72.76 s
meeting_cpu_ms=6.34 wake_ups_per_s=4.10
baseline-uneven (181 s): 735:3487236 178 s
burst (394 s): s 103/308/380; bytes 1938484/5937399/7344667; - 781.9 s, peak 6181 MB; tablets: 1118.5 s; all values equal after 382.4 s
# 0.6.0, run 3
heavy: 2419045 2503581 2386330 2526141 2383406 2410176 2421869 2371104
hot: 801520 829097 810503 806906 808345 811228 847541 839818
open: 818715 735275 718693 779050 788216 752384 661762 751355
reference: 264887 253081 244190 238228 224556 242113 220450 217650
text: 647965 614434 583787 584488 542081 584095 529451 568459
uneven: 1292455 1252247 1251761 1245475 1272528 1244402 1275712 1259706
reference (16 s): 405:265414 15.24 s
reference-restarts (18 s): 405:312387 16.83 s
uneven (70 s): 735:1294573 67.12 s
uneven-restarts (72 s): 735:1341751 69.08 s
burst (104 s): s 44.13/81.04/86.09; bytes 624670/1526443/1581410; - 158.4 s, peak 3167 MB; tablets: 245.0 s; all values equal after 96.1 s
meeting_cpu_ms=6.84 wake_ups_per_s=0.50
two-archives (212 s): s 37.22/80.58/81.45; bytes 615516/1468208/1515834; kill: s 42.18/91.04/93.14; kill: s more 4.86/29.73/32.47; kill: bytes 631406/1675338/1705099; kill: bytes more 33979/508986/548464; - 110.7 s, peak 2703 MB; 96.0 s, peak 2726 MB; tablets: 263.4 s; all values equal after 92.1 s - kill at 19.8 s; 74.1 s, peak 2717 MB; 162.5 s, peak 2857 MB; tablets: 260.7 s; all values equal after 100.7 s
update_100=0.88 update_40000=0.89 eq=3.28 first_200=9.79 search=13.54 all=32.46 all_sorted=73.01
```
