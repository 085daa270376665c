# The runs behind the results of release 0.7

> Every run of 0.7.0 against 0.6.0 and the baseline, with the choices of method and what was left out.

[Results](../../docs/results.md) has the medians and the commands. Cells here list runs 1, 2 and 3. The releases alternated, starting with 0.6.0 (`24b4a28a`) and without a warm-up,
on a 32-core AMD EPYC virtual machine that ran nothing else. The test tool is always 0.7.0's, which generates one scenario, and each release prepares its own directories from it.

## The main job: `d8c92cc0`, seed 70913

- The runs are those of `compare_releases.sh`, without its burst with two archives. The burst had 28 cores. The single tablets ran meanwhile on the other four, started 10 s apart, and the baseline ran beside 0.6.0.
- The cores waited for the virtual machine's host for 1, 2 and 3 s in all with 0.6.0, and for 30, 0 and 0 s with 0.7.0.
- **A wrong guess:** 300 s would do for a burst of 0.6.0. That limit stopped all three before the last tablet was current. After 290 s, the first had 198 current tablets and the third 199. The second's count was not kept.
  The bursts were [repeated](#the-burst-again-574f6aaf-seed-70913), and the manual has those runs.

| 200 tablets at once | 0.7.0 |
|---|---|
| s until current: p50; p99; last | 49.3, 45.2, 46.5; 77.6, 75.9, 76.5; 78.1, 77.4, 77.6 |
| kB until current: p50; p99 | 712, 706, 728; 1,386, 1,408, 1,406 |
| The archive's CPU time, s; its peak, MB | 205, 157, 169; 3,284, 3,553, 3,462 |
| The tablets' CPU time, s | 320, 275, 291 |
| All values equal after, s | 98.5, 89.0, 96.4 |

| alone | `99d2743` | 0.6.0 | 0.7.0 |
|---|---|---|---|
| `reference`, tablet 3025: s | 20.01, 19.85, 19.84 | 15.85, 15.97, 15.98 | 17.26, 16.98, 17.06 |
| Bytes | 356939, 354438, 354434 | 274059, 274031, 274062 | 299616, 299644, 299644 |
| With restarts: s | | 17.20, 17.25, 17.21 | 18.77, 18.73, 18.73 |
| Bytes | | 321235, 321182, 321234 | 349672, 349622, 349699 |
| `uneven`, tablet 645: s | 185, 185, 185 | 92.94, 91.84, 91.86 | 80.03, 79.58, 79.71 |
| Bytes | 3623317, 3623344, 3623332 | 1757133, 1755488, 1755534 | 1535904, 1535962, 1535881 |
| With restarts: s | | 97.51, 97.50, 96.33 | 83.11, 82.76, 82.91 |
| Bytes | | 1802898, 1804067, 1802927 | 1593805, 1593656, 1593687 |

The bytes of the unshaped catch-ups follow. Yrs and the lexicon were counted once.
Tablet 645 has the worst ratio of five workloads, so the ratios do not compare with [those of another seed](pre-0.7-results.md#bytes-against-yrs). Its 6.5 MB in the first heavy run of 0.6.0 were not traced.

```text
reference, lexicon 1818
  tablet   3025 645 3095 3193 1980 3195 3180 3003
  Yrs      707689 592969 636864 642893 604712 601868 606287 610103
  0.6.0    272525 324971 255377 247400 255159 253976 249861 249314
  0.6.0    272472 324871 255409 247438 255143 253977 249861 249382
  0.6.0    272497 324463 255400 247476 255153 253977 249861 249382
  0.7.0    299015 292005 283992 278279 278114 281154 280807 283317
  0.7.0    298924 292049 283991 278267 278099 281146 280805 283315
  0.7.0    299045 292062 284015 278314 278099 281189 280888 283317
text, lexicon 446613
  tablet   3025 3055 3095 2210 3165 1845 3188 3001
  Yrs      1451416 1360164 1332723 1246116 1317490 1339504 1318070 1246294
  0.6.0    701250 743759 677012 750961 646114 651119 653346 627657
  0.6.0    701234 743726 677003 750952 646112 651133 653419 627677
  0.6.0    701229 743127 677017 750923 646069 651078 653350 627765
  0.7.0    666845 689036 651729 638769 633725 632966 638798 613857
  0.7.0    666954 689047 651746 638806 633760 632915 638796 613926
  0.7.0    666866 689075 651547 638822 633813 633065 638920 613876
open, lexicon 446699
  tablet   645 648 1105 1815 2212 3191 1803 1280
  Yrs      1633263 1562740 1429095 1530319 1508567 1451527 1471829 1514883
  0.6.0    1110239 854067 952110 867403 812028 797124 796815 841792
  0.6.0    1110232 854080 931085 867380 811978 797179 796808 841795
  0.6.0    1110218 854055 931073 867754 812030 797067 796905 841805
  0.7.0    960757 839734 833047 857035 805806 794101 798716 845661
  0.7.0    960715 839813 832902 857256 805784 794086 798554 845633
  0.7.0    960737 840097 833068 857190 805561 794336 798555 845728
hot, lexicon 312708
  tablet   645 575 646 647 648 630 577 633
  Yrs      1580062 1554098 1531310 1522968 1526356 1517152 1530905 1489629
  0.6.0    918812 866492 851085 841331 832901 810368 817496 790358
  0.6.0    917477 866507 851110 841234 832852 810200 817507 790266
  0.6.0    917588 866508 851112 841281 832884 810332 817507 790323
  0.7.0    880809 875393 855358 857529 858374 851261 855221 836607
  0.7.0    880565 875452 855355 857617 858536 851196 855161 836715
  0.7.0    880734 875187 855478 857569 858493 851238 855113 836549
uneven, lexicon 446260
  tablet   645 649 395 399 350 168 47 108
  Yrs      2683571 2624738 2512650 2469304 2434846 2399787 2427678 2421719
  0.6.0    1672662 1355931 1297283 1267945 1334056 1254790 1270988 1267721
  0.6.0    1672671 1355865 1297311 1267970 1333978 1254790 1271015 1267693
  0.6.0    1672668 1355959 1297320 1267904 1334000 1254791 1271019 1267692
  0.7.0    1532755 1390450 1347168 1321350 1358650 1309752 1320176 1318573
  0.7.0    1532769 1390584 1347169 1321069 1358611 1309665 1320114 1318434
  0.7.0    1533013 1390415 1347252 1321435 1358659 1309736 1320235 1318601
heavy, lexicon 386368
  tablet   645 646 575 649 648 576 578 579
  Yrs      4456388 4272384 4442528 4256051 4213994 4294719 4262735 4203803
  0.6.0    6504746 3716479 3319720 3655031 3806091 3382543 3420777 3392300
  0.6.0    3630743 3716996 3318795 3654989 3805894 3382338 3410489 3409533
  0.6.0    3630681 3718236 3316274 3655827 3806106 3382062 3391537 3401028
  0.7.0    3068917 2674102 2803242 2604257 2640453 2654152 2607916 2581727
  0.7.0    3068860 2674093 2803731 2603703 2639836 2653636 2607464 2581337
  0.7.0    3069055 2673946 2803455 2604223 2639687 2653905 2607637 2581689
```

## The burst again: `574f6aaf`, seed 70913

The same scenario, on another such machine, with 28 cores and no single tablets beside it. Each burst followed that release's run of the costs below, whose stalls and idle tablet had not yet ended.
Including those, the cores waited for the host for 34, 1 and 4 s in all with 0.6.0, and for 1, 1 and 43 s with 0.7.0.

| 200 tablets at once | 0.6.0 | 0.7.0 |
|---|---|---|
| s until current: p50 | 106.2, 101.2, 100.1 | 46.9, 46.6, 50.1 |
| p99 | 286, 226, 287 | 75.8, 75.8, 77.5 |
| Last | 317.9, 302.4, 293.9 | 78.0, 80.0, 77.9 |
| kB until current: p50 | 1,819, 1,759, 1,725 | 720, 711, 716 |
| p99 | 5,311, 4,105, 5,267 | 1,402, 1,398, 1,413 |
| The archive's CPU time, s | 726, 660, 618 | 164, 172, 206 |
| Its peak, MB | 5,894, 5,279, 5,317 | 3,439, 3,459, 3,348 |
| The tablets' CPU time, s | 1,148, 1,035, 950 | 280, 297, 322 |
| All values equal after, s | 415.5, 304.4, 316.1 | 88.9, 96.0, 97.6 |

One run of the unshaped catch-ups at this commit was within 0.1% of `d8c92cc0`:

```text
reference  299039 292049 283903 278223 278131 281191 280969 283258
uneven     1532696 1390730 1347292 1321423 1358632 1309857 1320109 1318626
```

## Costs: `574f6aaf`, seed 70921

These are the commands of the group `costs`, and `fleet benchmark tablet`, side by side on separate cores. Only the starts and the timed commits used the disk.
The link seeds were 70922 to 70924. The later part of the stalls, and the count of wake-ups, overlapped the burst.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Stall of 5 s: seconds more, p50; p99 | 8.00, 8.65, 8.74; 13.17, 23.72, 18.27 | 7.88, 7.41, 7.81; 9.59, 10.01, 11.93 |
| Stall of 20 s | 32.84, 31.21, 32.93; 40.39, 41.08, 39.05 | 22.28, 22.39, 22.53; 23.05, 23.26, 24.10 |
| New address | 104, 103, 103; 114, 115, 116 | 5.59, 5.58, 5.77; 6.95, 6.59, 8.46 |
| Commit, ms: p50; p99 | 1.17, 1.25, 1.10; 1.75, 1.75, 1.76 | 1.33, 1.20, 1.52; 2.10, 1.49, 3.08 |
| Its CPU time; the slowest | 0.75, 0.78, 0.73; 4.13, 2.05, 3.27 | 0.88, 0.79, 1.01; 2.42, 5.69, 6.70 |
| During a catch-up: p99; the slowest | 6.31, 5.82, 5.79; 86.8, 42.5, 47.5 | 7.46, 6.23, 8.42; 73.4, 59.3, 85.7 |
| The disk's own sync, p99 | 0.59, 0.60, 0.56 | 0.62, 0.51, 1.39 |
| Tablet's start, day 1: MB; CPU ms | 44.2, 43.8, 44.2; 64.5, 65.2, 52.7 | 43.7, 44.0, 44.0; 27.9, 31.3, 29.3 |
| With 1,000 items on a board | 116, 117, 116; 288, 257, 253 | 76.8, 76.9, 76.1; 117, 97, 111 |
| Day 120 | 171, 170, 170; 479, 466, 659 | 120, 120, 121; 187, 185, 155 |
| Archive's start, 2 million items: MB; ms | 432, 431, 431; 1,486, 1,395, 1,392 | 145, 145, 144; 417, 312, 307 |
| 20 million | 3,418, 3,418, 3,419; 10,992, 10,611, 10,637 | 724, 724, 726; 1,100, 1,056, 955 |
| Day 120 | 756, 755, 756; 3,252, 3,404, 3,076 | 370, 370, 370; 1,842, 1,926, 2,034 |
| Empty meeting, CPU per side, ms | 25.05, 23.07, 23.19 | 18.24, 18.80, 21.65 |
| Idle wake-ups per second | 4.30, 4.53, 4.20 | 0.20, 0.20, 0.20 |
| Query, ms: `eq` | 5.94, 3.55, 4.84 | 2.90, 3.47, 3.43 |
| First 200 by title | 23.77, 15.57, 16.39 | 8.13, 8.66, 7.66 |
| Search | 23.13, 21.94, 22.83 | 10.32, 14.61, 9.85 |
| Every item; by title | 28.3, 29.6, 22.3; 76.8, 64.6, 82.5 | 25.5, 32.5, 32.0; 70.0, 70.6, 60.0 |
| Commit and update, ms: 100 rows; 40,000 | 0.80, 0.84, 0.97; 0.93, 0.80, 0.88 | 0.97, 0.94, 0.94; 0.83, 0.84, 0.94 |
| Alert, s: down; up | 2.19, 2.19, 2.18; 1.83, 1.83, 1.83 | 2.19, 2.19, 2.19; 1.83, 1.83, 1.82 |
| Tablet's peak after 1 MB; after 100 MB, in MB | | 41.9, 41.8, 42.3; 50.9, 47.6, 48.2 |
| Archive's | | 42.4, 42.1, 41.8; 47.7, 48.2, 48.7 |
| Directories on day 1, MB: archive; tablet | 637; 18 | 779; 9 |
| Day 120 | 1,808; 251 | 3,155; 276 |
| The prepared archives of seed 70913 at `d8c92cc0`, MiB: `reference`; `uneven` | 847; 1,260 | 1,213; 1,939 |

- A tablet on day 120 takes 120 MB, where [the build before the fixes](pre-0.7-results.md#season-and-fleet-size) took 77 MB on another seed. The release before each took 170 and 130 MB. The seed's share and that of the fixes were not separated.
- The ranges of the commit latencies overlap, so three runs neither show nor exclude a cost of about 10%.

## Left out

For lack of time: two archives, day 180, a stall of 70 s, an archive's refill, a tablet's long backlog, four archives against one, 40,000 real writers, and the costs of the fleet's tools.
The fixes after `574f6aaf` were not measured. They change uploads, eviction and the log mirror's use of a full disk, among others.
