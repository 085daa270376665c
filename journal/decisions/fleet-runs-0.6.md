# Large fleet runs of release 0.6.0

> The largest fleet on one machine, and 4,000 tablets at their real traffic with faults.

## Questions

Written before the runs.

1. **One idle machine with 32 cores and 64 GB.** What is the largest fleet of real processes that it holds at full traffic with faults, and does that keep every promise? Does a tablet's
   CPU time still grow with the fleet? How far is the simulator from 4,000 tablets in 15 minutes? The development machine cannot tell, since its load is 100 to 250.
2. **Many machines.** 4,000 tablets need over 200 GB of memory. Do they keep the promises at 300,000 transactions a day, with gateways, couriers, two archives, a 48-hour outage and every
   kind of fault, and does every live device settle with at most 5,000 held back?
3. **The same fleet to its end.** The run for question 2 stopped at half. Is everything delivered, does every live device settle, and how many of the held-back transactions are archived?
4. **Power losses.** Only a machine that drops its unsynced writes tests `fsync`. Does store 6 keep every acknowledged transaction, and does an interrupted migration from 0.5.0 keep every item?
5. **The shift change with enough cores.** 500 tablets saturate one machine, so its seconds measure the tablets' CPU. What is the p99 of 500 tablets over lossy links, also while one of two archives
   loses power, and that of 2,000 tablets at once?
6. **A shorter scenario to its end,** after the runs for question 3 had stopped too. With the same fleet and traffic, 30 hours and a 12-hour outage: is everything delivered, and does every device settle?

All runs used AMD EPYC virtual machines, whose speeds differ by up to a factor of 2 and whose traffic passes through tunnels. Each ran once, except the shift change.

## One machine

At `b0e32bff`, 200 and 400 `reference` tablets played 48 hours without faults, with no violation and nothing undelivered ([their costs](local-history.md#real-processes)).

- *Wrong guess: memory limits the fleet.* The disk does. A tablet of the `uneven` workload had 109 MB by hour 33: 43 in its database, 27 in the board mirror, 22 in the reserve and 16 in the
  write-ahead log. 400 of them with faults and backups filled 32 GB at about hour 30, and that run was ended unchecked.
- The simulator took 795 s of CPU for 400 tablets and 48 hours, about half of its wall time in the last two scenario hours. No function has over 7%. That is twice what 0.5.0 was
  measured at on another machine, so 4,000 tablets were not tried.

## 4,000 tablets

4,082 processes ran on 62 machines with 256 cores, at `58ef58e8`.

```sh
fleet generate --seed 5104 --workload uneven --incident-skew 0.3 --archives 2 --hours 72 --couriers 60 \
    --reassignments-per-day 0.07 --faults-per-day 0.7 --satellite-outage-hours 48 --output fleet.jsonl.zst
fleet run fleet.jsonl.zst --reorder-window-s 10800 --archive-sessions 128 ...
```

**It did not reach its end.** It was interrupted after 14.5 minutes, with most shards between hours 32 and 48, since half of each disk was used and most cores were idle.
So it says nothing of delivery or convergence.

| | |
|---|---|
| Transactions | 507,372 of 910,428 |
| Violations | 0 in 604,440 board reads |
| Peak hold-back, unarchived transactions included | 6,152 on a tablet, above the target of 5,000; not traced |
| CPU time, s: median and maximum | Tablets 13 and 129; gateways 536 and 1,478; archives 125 and 180 |
| Peak memory, MB: median and maximum | Tablets 109 and 307; gateways 532 and 1,096; archives 1,129 and 1,245 |

**The gateways set the pace during the outage.** The largest spent 80% of its time polling sessions:

| share | work |
|--:|---|
| 36% | `find_replayable`: one difference of cuts for each class of boards and each cut of a staged snapshot, in every poll. It now takes one for each class. That gain is not measured. |
| 14% | `Plan::find_target` walks the unarchived entries in the store, for each catch-up |
| 9% | `Coverage::partition` |

A complete run needs about 300 MB of disk for each tablet, which is an extrapolation from 164 MB at hour 35. The full incident skew would triple the largest camp.

## The second attempt

### The ending

The checker settles a device only if an archive answered it after that archive's last progress. Release 0.4.0's runs had `--relays-only`, where an answer takes a whole round of
relays, and each round brought repairs. The other endings did not fit either:

| ending | why not |
|---|---|
| The default: four visits to headquarters over Wi-Fi | Not run. A tablet with few meetings may download much of the fleet's history, from one archive. |
| `--final-relays` | It needs relays without faults. |
| `--final-uplinks`, chosen: the same four visits over an uplink of 125,000 B/s | It settled all devices of a fleet of 20 tablets, and was [too slow for 4,000](#a-shorter-scenario). |

The node's status now has `archived_held_back_count`, which the runner samples with the total. Before, only the simulator could tell the two apart.

### Stopped by one gateway

Seed 6203 ran at `90e76bb2`, which became `be497d93` in a rebase, on 100 machines with 346 cores, without link-time optimization. Its shards printed about hour 36 after 450 s and hour 47 after 750 s, and then hardly advanced, so I stopped it after 14 minutes.
It had 0 violations in 680,928 board reads and 553,976 transactions. A tablet held back 13,098 transactions, and no device more than 4,920 archived ones.

The largest gateway was stale, with snapshots at about 120 cuts of 3,300 ranges each. A fault had set its clock a year ahead, so it took itself for partitioned, as it would after four days without an archive.
I kept its data directory and those of one crew, and let the five tablets meet it at once, with clocks at hour 49, which was probably some hours past the gateway's last step. Each figure is one run, and all but the last shared the machine with a preparation.

| build | the gateway's CPU time; duration | change |
|---|---|---|
| `90e76bb2` | Two meetings did not end in 150 s | `find_unmatched_snapshots` had 86% in the fleet's run. It is quadratic in the cuts. |
| 1 | 202 s; 70 s | A gateway skips that search. `find_uncovered_snapshots` lists the gaps once, not for each cut. |
| 1 and 2 | 179 s; 66 s | `find_boards_without_custody`, 35%, compares each cut once, not for each board. Two tests intersect with the smaller set. |
| 1 to 3 | 48 s; 16 s | A round that waits for the peer's directory lists its needs once a second, and when a response ends. |

- *Wrong guess: the listing is too slow.* Change 2 removed a third of the profile and gained a ninth. A log showed 5,400 listings in 35 s, of 5 to 40 ms: the peer's directory comes in two parts, the second
  after all entries and snapshots, and until then every poll listed the needs again. A faster listing only ran more often.
- *Not taken: no listing until the directory arrives.* A live peer that keeps serving could then postpone a new need without a limit.
- *Not taken: an exact early exit in `find_unmatched_snapshots`.* It would leave the quadratic case for a gateway that has all its snapshots. A partitioned gateway still takes an older complete set from a peer that shows those boards.
- The release has changes 1 and 3, and of change 2 only the part in `find_snapshots_ahead`. The rest missed the freeze, and is in `182e9347`. The released combination was not timed.
- *Left:* `Plan::find_target` had 12 to 16% on several gateways, and reading entries from the store 20 to 55%. `Coverage::partition` had 1 to 10%.

### Stopped again, with all three changes

The same scenario ran on 140 machines with 348 cores. **The fix did not make it finish.** The largest gateway, of about 370 tablets, was at hour 30 after 16 minutes and at hour 38 after 24, with 3,900 s of CPU time,
and nearly all other devices waited for it. I killed it there. Five minutes later the other gateways were at hours 39 to 55, and I stopped the run.

| | |
|---|---|
| Transactions | 623,979 of 877,593 |
| Violations | 0 in 774,660 board reads |
| Peak hold-back | 13,462 on a tablet. At most 5,112 were archived, which misses the target of 5,000. |
| CPU time, s: median and maximum | Tablets 39 and 202; gateways 968 and 3,922; couriers 108 and 574 |
| Peak memory, MB: median and maximum | Tablets 154 and 741; gateways 1,232 and 3,954; couriers 615 and 2,265; archives up to 2,197 |

- **Hold-back.** Most of it is unarchived, which has no limit. The 5,112 were not traced. Entries can become archived while they wait, and those above 4,500 are dropped only within a minute, which would explain them.
- **The gateway** still spent 57% of its time listing needs, 24% in `find_blocked_snapshots`. It had about 27 sessions open. Computing those sets once for each state, not for each session, is untried.
- **It is not the only limit.** Late in the outage, many Wi-Fi sessions moved 20 to 120 MB in 20 to 60 s, and each device waits for its peers' earlier sessions. Most gateways' cores were idle.
- **Disk.** The largest tablets on one machine had 690 MB near hour 50: 355 in the database and 253 in the board mirror. The mirror also has the unarchived entries that a tablet shows, which grow during an outage.
  In a later run a mirror had 30 MB beside 2.8 MB of boards and a log of 32 MB. That would fit a rewrite at twice the first update, whose length I did not measure.
- *Wrong guess: the hour that a shard prints is its progress.* It follows the shard's step count, and was up to ten hours ahead of the gateway. A node's `now_s` has its true time.

### A shorter scenario

Seed 6208 had `--hours 24 --satellite-outage-hours 10`, at `f25fe0c2` on 139 machines. Its 24 hours took 390 s, and had 0 violations in 356,786 board reads and 286,009 transactions. The peak hold-back was 4,572, and 2,653 archived.

**Its ending did not finish either.** *Wrong guess: an uplink makes the final visits cheap.* The sampled tablets were current, and had taken 4 to 12 MB after two minutes without ending, which kept 7 cores of the archive busy.
It ended about 130 of 32,000 steps in 140 s. The next attempt should end with sessions that take no relay data, which needs support in the scenario, the runner and the checker, and should rehearse that with a few hundred tablets.

Three starts with 30 hours were lost before that. Two were my mistakes: a shard met one of the previous run, and a loop that I had left running deleted backups. In the third a machine was lost, and with it a shard's history.

## The shift change

Every run had `--restarts-per-day 1.5` and baselines, since one machine prepared all directories. That took 18 minutes for 2,000 tablets. Each run ended with the archive's hashes on every device, and nothing unarchived.
The 500 ran on 20 machines of 4 cores, and the 2,000 on 40 of 6. The archives had 8 cores.

| | build, seed | p50, s | p99, s | CPU time of the archives, s |
|---|---|---|---|---|
| 500 in crews, 2% loss | `c849d6cd`, 6206 | 17.3 | 28.0 | 44 and 62 |
| | `f25fe0c2`, 6207 | 20.1, 16.1, 15.9 | 26.8, 23.7, 22.6 | 23 to 65 each |
| The second archive falls silent and loses power after 9 s, for 45 s | `f25fe0c2`, 6207 | 21.6, 22.0, 16.6 | 36.6, 42.6, 38.3 | 45 to 66 on the first |
| 2,000 with a link each | `c849d6cd`, 6206, under `perf` | 37.1 | 54.1 | 306 |
| | `f25fe0c2`, 6207 | 43.8, 35.1, 33.5 | 63.9, 44.7, 45.5 | 311, 254, 266 |

- Without a fault, the links of 700 ms had a p99 of 20 to 24 s, and those of 1,400 ms 23 to 29 s. Without a fault, the first run of each series was the slowest, for a reason not found.
- **The archive's CPU limits the 2,000:** 254 s on 8 cores are 32 s, where the p99 of the bytes needs 14 s. The target allows at most 100 ms for each tablet, and it takes 127 to 155. In the first 30 s at `c849d6cd`,
  `encode_transfer` had 41%, the writer 13% and `send_inventory` 8%. Its peak memory was 2.5 to 3.3 GB.
- Release 0.4.0 had 37 s with a different preparation and no restarts, so the two do not compare.

## Power losses

| run | build | losses | result |
|---|---|---|---|
| `real_time_scenario.py live`, seed 6204: 13 devices on four machines | `2adc5178` | 76, of which 17 of the archive | 0 violations. None of 103,859 transactions was lost or undelivered, and all 13 devices settled. |
| 16 archives and 96 tablets of 0.5.0 migrate, on four machines | `c849d6cd` | 76. They interrupted an archive's first start 22 times, and a tablet's 32 times. | Every item has the fields and counts that 0.5.0 showed, and the unarchived counts are equal. |

The directories were copies of one archive (2.1 million items, `--earlier-restarts 176 --restarts-per-day 1.5`, 3.7 s to migrate) and one tablet (0.3 s), which 0.5.0 had written to and was killed on.
A tablet migrates too fast for a loss to hit it, so six copies started half a second apart.
