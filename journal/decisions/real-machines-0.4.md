# Release 0.4.0 on real machines

> Runs of 0.4.0 over lossy links and under faults, and the link measurement that they corrected.

All runs used AMD EPYC virtual machines, whose speeds differ by up to a factor of 2 and whose traffic passes through tunnels. Each figure is
one run. Commits marked * are those of a branch before its rebase; they are main of that time plus the change that the row names.

## 500 tablets in crews

Every eighth crew of the reference scenario (seed 4101) had missed hours 24 to 72, and had written 70,000 transactions meanwhile. 995f562
prepared the directories, and 0.4.0 migrated them at its start, so it had no baselines. The format of store 4 changed three times within the
hour, and directories of the release were the only ones that every build could open. Fifty tablets shared a machine of 4 cores.

| Build | Link | No fault: p50, p99 | One archive lost | Peak memory of an archive, no fault |
|---|---|---|---|---|
| 995f562 | one per tablet | 24.5 s, 46.2 s | | over 5.7 GB and growing |
| 3d4d659*, the rewritten sessions | one per tablet | 26.6 s, 53.9 s | | over 7.4 GB |
| 77e5730, with all four changes below | one per tablet | 23.7 s, 53.4 s | | 2.8 GB |
| 995f562 | one per crew | 41.3 s, 74.6 s | 51.0 s, 93.9 s | 10.0 GB and growing |
| 3d4d659* | one per crew | 25.1 s, 73.8 s | 28.0 s, 59.3 s | 8.8 GB |
| 4678dd2*, with 1 and 2 | one per crew | 25.7 s, 67.6 s | | 3.0 GB |
| 4397b37*, with 3 | one per crew | 23.8 s, 50.4 s | 32.3 s, 55.3 s | 3.0 GB |
| 77e5730, with 4 | one per crew | 21.4 s, 47.4 s | 26.7 s, 49.7 s | |
| 2a89bfd | one per crew | 25.4 s, 43.8 s | 28.3 s, 52.3 s | |
| 77e5730, on its own directories with 720,000 earlier writers | one per crew | 22.7 s, 51.6 s | 27.4 s, 74.7 s | |

A crew gains nothing from five links, since one leader downloads for all.

1. **Planned responses are counted** (`Tuning::max_planned_bytes`). After its catch-up a tablet asks for the history of its likely neighbors,
   about 70,000 entries, which the archive held in memory for the minute that the link needs. Now none is planned above 512 MiB.
2. **Working time is not link time.** In the slowest crew, most Wi-Fi sessions had been measured as uplinks, so the mates were no crew and
   each downloaded for itself. The first guess was CPU time: the compact encoding ran at about 0.8 MB/s on an idle core, so a tablet that is
   six times slower falls below the threshold of 128 KiB/s. `Ack` now reports working time. The cause is real, but the change alone left half
   of the 2,000 Wi-Fi session ends classed as uplinks.
3. **A local link acknowledges at once.** A write of 1 to 3 KiB was timed, but acknowledged only with the next data or keep-alive, up to 10 s
   later. Four of those made an uplink. With this change, none of the 2,000 was in eight runs, and 1% were in the two runs with
   720,000 writers. It was not measured without change 2.
4. **A postponed response sends keep-alives.** A tablet asks its second archive after 4 s of silence, which a queue at the first one exceeded.
   An archive now sends an `Ack` every 1.5 s for the first 20 s of a wait. The gain, 3 s, is within the spread of single runs.

Left open: the slowest leaders still fetch 560 to 780 kB from both archives, where other leaders take 200 to 350 kB. At 1,400 ms one lost packet is a
silence of about 4 s.

### All faults

| Time | Machines | Fault |
|---|---|---|
| 1 to 43 s | 2 of tablets; 1 of tablets | Clocks wrong by +3 hours and -2 days; a full disk |
| 5 to 55 s | 2 of tablets | A partition from the archives, then a one-way partition in each direction |
| 6 to 26 s | 1 of tablets | Pause |
| 9 to 21 s | The first archive, and 1 of tablets | Power loss |
| 13 to 38 s | The second archive | Power loss, and an empty disk |

The catch-ups took 59.3 s and 126.0 s (p50, p99) at 77e5730, and 68.9 s and 148.0 s with 995f562.
At 77e5730, four mates of one crew reported a current session after 59 s, while nearly all of their boards differed from the first
archive's, and still did two minutes later. Their fifth mate was right. They had probably become current with the archive that was refilling,
and kept the other on standby; the logs were not kept. c7066ef addresses that, and has not had this run. With 995f562, 60 tablets differed at the end, for reasons that were not traced.

### The last runs

The directories of 0.4.0 had 720,000 earlier writers and no baselines. Preparing 500 tablets with those writers under 995f562 had taken 16 GB after seven minutes, and
ended without a result on a disk of about 24 GB, so its directories had none. The schedule of faults was the one above.

| Build | No fault: p50, p99 | The second archive lost | All faults | Tablets that differed afterwards |
|---|---|---|---|---|
| 995f562 | 44.1 s, 93.4 s | 53.4 s, 107.9 s | 73.8 s, 153.7 s | 15 after 31 s; 0 after 24 s; 79 at the only comparison |
| Just before 73e0caa | 24.1 s, 71.0 s | | 63.5 s, 137.1 s | 0; 0 |
| d592463 | 20.5 s, 51.4 s | 25.1 s, 47.0 s | 49.3 s, 129.6 s | 0; 0; 0 |

With 700 ms on all links and the second archive paused after 10 s, d592463 took 27.6 s and 70.4 s, and no tablet differed. At 80a8581 that had been 23.5 s and over 90 s, with
seven tablets whose responses failed their dictionary's checksum.

No tablet stayed behind after reporting a current session. In the first run of 995f562 the machines started some seconds apart.

## One archive, 2,000 tablets

At 77e5730, every second crew had missed the first 48 hours, and uploaded 300,000 transactions, which caused 106,000 repairs. No tablet had a crew session.

| After | Current | CPU of the archive | Its peak memory |
|---|---|---|---|
| 30 s | 353 | 178 s | 3.2 GB |
| 266 s | 1,898 | 1,589 s | 6.0 GB |

- Early on, a catch-up cost about 350 ms. The profile is flat: comparing and copying slots, `Dictionary::new`, `undo_later_slices`.
- Later, the neighborhoods of the tablets that were current took about half of the entries sent. A session that has sent entries skips the
  admission queue, so its relay data competes with catch-ups that have not started. Holding relay data while that queue is not empty is untried.
- The listener rejected 884 connections during the first seconds, and those tablets dialed again.

A season-old store was not ready in time. `prepare-catch-up` took 11 minutes for 120 days, and then 4 s for each tablet, one at a time.

## The whole fleet

Every run had the uneven workload, two archives, 72 hours, a 48-hour outage, reassignments, 0.7 faults of all seven kinds per device and
day, and `--relays-only`. The first runs of 4,000 tablets did not reach their end. They had 100 machines of 4 cores.

| Tablets | Changes to the workload | Build | Stopped | Violations | Peak hold-back |
|---|---|---|---|---|---|
| 400 | 20 couriers | 1bc840e* | hour 55, after 21 minutes | 0 in 94,428 board reads | 2,365 |
| 4,000 | 100 couriers, skew 0.5, 15 transactions a day | 3d4d659* | hour 55, after 17 minutes | 0 in 551,906 | 3,604 |
| 4,000 | 60 couriers, 4 a day, 20 items a board, half the meetings | 4397b37* | hour 87, after 10 minutes | not checked | |
| 4,000 | No couriers, skew 0.2, 3 a day, otherwise as before | 77e5730 | hour 88, after 9 minutes | 0 in 243,295 | 5,165, on an archive |

The largest gateway sets the pace. In the third run its Wi-Fi sessions took 50 to 80 s for 1 to 4 MB, in a process of 1 GB. Of its CPU time,
16% was in `_int_malloc`, 27% in the kernel's scheduler and locks, and 18% in set operations. A gateway has one allocator arena, as a tablet does.
In the first run a gateway sent one tablet 68 MB, probably snapshots that it carried for others' joins.

One run reached its end: 400 tablets with 10 couriers, 4 transactions a day, 20 items a board and half the meetings (seed 4107), in 2 minutes on
22 machines. At 2a89bfd it had 1,227 violations. The first 100 were all joins that stayed open although a holder could serve them, in crews that
meet only couriers. It also had 1,772 open joins, and 341 of 376 devices settled. A fault destroys the second archive at hour 29, and the second
gateway calls no other.

Relays kept 32 join requests, and closed ones displaced open ones. With 25636a2, the same scenario at b0b5fe8 had 0 violations and 0 open joins.
Again 341 devices settled. The guess that the other 35 were behind the second gateway was wrong: the simulator gave 341 too, also once that gateway
called the first archive. They were the nine crews whose first tablet had been destroyed. The checker assured nothing of a meeting without its first device,
although every pair has a session. It now counts those meetings.

After [the work on gateways](gateway-cpu.md), 4,000 tablets finished in 23 minutes (seed 4107). Only 83 of 3,767 devices were settled, since the checker takes
every entry as uncompressed and sent by each of five peers, which does not fit in 240 s at 2.5 MB/s. With ten times that rate assumed, the same histories had
3,767 settled devices and no violation. The report now also counts the devices that equal the archive, which were all.

A second run at 0e07d84 (seed 4109, in which the second archive is restored from a backup) had Wi-Fi of 25 MB/s. All 3,750 devices equalled the archive, but
only 35 were settled, so capacity is not the only obstacle. The archive's last progress was at 717,134 s, in the uplink meeting that answered the
tablets' last complete round trip, and the checker needs a later answer. Its peak hold-back was not traced: 9,451 on tablet-00675 at hour 118, when its crew met
the courier that came back from the gateway, and the same count until its next meeting. `limit_backlog` runs once a minute and the runner samples only after sessions,
so the tablet may have dropped them in between. In both runs the largest gateway's shard also made almost no step for a minute near hour 119.

The hold-back of 5,165 on an archive was not reproduced: not in that run, nor in two simulations of 30 tablets with short uplink windows or an emptied archive.
Its run kept no logs, and the count included unarchived entries, which have no bound. An archive also keeps every archived entry while it refills.

The runner gained three things. It declares a slow link metered, since an unpaced link would be measured as local. It spreads gateways and
couriers over the shards, and lets them overlap their sessions with tablets.

## Power loss

The first run of `real_time_scenario.py live`, with 78 losses, reported 971 violations, such as a task that is on a board twice. The recorder
stores only changes of a board's pending tasks, and a resumed shard began with none, so the checker took a task for pending ever after. The
recorder now writes each board's list again after a resume. The second run had the same scenario, the same checker and 78 losses at the same times: 0 violations
in 239,270 transactions. It ran on 8f88f13*, which became 0e380d9.

For the migration, three machines each opened an archive (2 million items, 720,000 earlier writers, 8 s) and a tablet (0.6 s) of 995f562,
which had been killed. Each lost power five times, 2 to 10 s after the start: 14 times before the archive was ready, and 6 times before the
tablet was. Afterwards every item of both had the fields and counts that 995f562 shows.
