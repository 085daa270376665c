# The runs behind the results of release 0.7

> Every run of 0.7.0 against 0.6.0 and the baseline, with the choices of method and what was left out.

[Results](../../docs/results.md) has the medians and the commands. Cells here list runs 1, 2 and 3. The releases alternated, starting with 0.6.0 (`24b4a28a`) and without a warm-up,
on a 32-core AMD EPYC virtual machine that ran nothing else. The test tool is always 0.7.0's, which generates one scenario, and each release prepares its own directories from it.

## The main job: `d8c92cc0`, seed 70913

- The runs are those of `compare_releases.sh`, without its burst with two archives. The burst had 28 cores. The single tablets ran meanwhile on the other four, started 10 s apart, and the baseline ran beside 0.6.0.
- The cores waited for the virtual machine's host for 1, 2 and 3 s in all with 0.6.0, and for 30, 0 and 0 s with 0.7.0.
- **A wrong guess:** 300 s would do for a burst of 0.6.0. That limit stopped all three before the last tablet was current. After 290 s, the first had 198 current tablets and the third 199. The second's count was not kept.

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
