# Playing a scenario on real processes

> Scenarios on real processes, and what they found.

## Problem

The reference scenario has 72 to 96 hours, 4,000 devices and about 45,000 meetings, and a run on 1,000 machines may
last 25 minutes. Idle time has to go, yet each meeting must get the bytes that its duration and rate allow, data must
cross overlapping meetings as it would live, and there is no coordinator.

## Options

| Option | Result |
|---|---|
| Scale the wall clock | Not built. At 288 times real speed a 240 s window lasts 0.8 s, less than the CPU time of a large catch-up, so results would depend on the machine. |
| Live sessions, and advance when the link is quiet | Not built. Silence on a loaded machine does not mean that a node has finished, and the protocol has no barrier inside a session. |
| Sessions that run to completion, planned from the schedule | Chosen. Every shard computes the same plan, and two shards exchange two messages per session. |
| Real time | Kept as `--real-time`, for measured catch-up times and for faults inside sessions. |

The plan marks which end of each open contact can have new data. Before a contact closes, it syncs the marked contacts
of a breadth-first tree towards it. With the exact order, 400 tablets had a mean delay of 27.88 h against a lower bound
of 27.87 h. The first version removed the closing contact before that search, so the last hop was skipped. A unit test
caught it; a generated scenario had not, because its closing meetings deliver everything anyway.

Slow links are not paced. A node picks its slow-link encoding by the TLS handshake's round trip, so the proxy holds back
only the first reply, for 110 ms.

The costs:
- A contact's share of a rate is fixed in advance, so bytes that one pair does not use are lost to the others.
- The two directions race for a byte limit, and uploads of relay data count towards a catch-up. `catch_up_s` in
  compressed time is a pessimistic model, and only real time measures it.
- Bytes do not agree with the simulator within 5%. On `fleet generate --tablets 40 --hours 24`, at 7fd6b1d, the runner
  counted 9.8 MB and the simulator 12.9 MB: 0.98 against 0.32 MB by satellite, 8.8 against 12.6 MB on Wi-Fi. Delays and
  join times were equal. The likely cause, not verified, is that live sessions let crew mates share one satellite
  download and send more on Wi-Fi, while the runner's sessions never overlap on a tablet.

## The archive orders the whole fleet

Every crew waits for the archive, and the archive for every crew, so a large run is bound by its critical path and not
by CPU. Archives therefore overlap sessions whose order cannot matter, and `--reorder-window-s` overlaps more.

| Run | Window, sessions | Time |
|---|---|---|
| 400 tablets, 12 machines, 84a4306 | 3,600 s, 64 | 195 s |
| The same, 7fd6b1d (with the context-model codec, so two changes) | 900 s, 64 | 310 s |
| 4,000 tablets, 102 machines, first 12 hours | 3,600 s, 128 | 210 s, archives at a quarter of their cores |
| 4,000 tablets, 1,000 machines, a quarter of the camp passes, first 12 hours | 43,200 s, 400 | 75 s |

With a window, data can arrive before its time: both rehearsals had a mean delay 0.1 to 0.3% *below* the lower bound.
Such a run checks the promises, but its delay is not evidence.

The first rehearsal spent its closing hour on one machine at a time: tablets visit headquarters in order of declaration,
which is also the order of the shards. The later runs shuffle these visits and split them between the two archives.

## Power loss

The runner dies with its machine, so it records each commit as unknown before sending it, and `--resume` continues with
the same disks. Twelve tablets and an archive on four machines each committed 25 transactions a second. After 59 power
losses (12 of the archive, 47 of a machine with four tablets), none of 131,008 transactions was lost. As a control, the
same test with `fsync` replaced by a no-op gave 16,147 violations after one power loss.

That scenario was not kept, so `real_time_scenario.py live` now makes one from the generator's writes. Its first rehearsal
failed: the runner fell behind the scenario. In a crew of five the lead writes 60%, and one thread per device reads the
picked boards, commits and follows the change stream. Without any faults, a lead with 140 transactions a second was 32 s
late after 124 s, with a runner thread at 100% CPU. A commit through the command line took 30 ms on that node, and 10 to
36 ms on the others. So the test was wrong, and it now has crews of one.

A second model, which had not written the change, compared it with the old test before it ran. It accepted it on three
conditions, which all held: the measurement above, a control that fails on the archive as well as on a tablet, and that a
loss counts only if the machine has acknowledged commits since the previous one (the fewest was 206). At b5e292a, 68 losses
lost none of 182,700 transactions. The control needs one `sync` after set-up; without it the fleet's key file is empty
after the loss, and nothing restarts.

Checking that history took 26 minutes of CPU, against 3 for the whole fleet's. For every read, the checker tested each
item's log for concurrency, in quadratic time. It now does so once for each item, and the next such history, on another
machine, took 7.

## Lessons of the large runs

- The first run on 102 machines, with every camp pass, was stopped at scenario hour 61 after 21 minutes. On about five
  machines, tablets used 60 to 150 s of CPU where others used 8, and the archives waited for them. About two thirds of
  the profile was set operations, mostly under `State::join_known_cuts`, on tablets with thousands of held-back
  transactions. The 400-tablet rehearsals had not shown it.
- That run's history was only in memory, and was lost. An interrupt now ends the run in order and writes the history.
- A session that failed on a working link used to end the run. It is now dialed again, with a warning. That was needed
  at once: one pair of tablets saw its connection closed twice while the cluster was being enlarged.
- Copying the scenario is cheap enough: a shard reads 71 MB of zstd and sets up four tablets in 17 s and 1.3 GB, on one
  core.

## The first runs at full size

At first the full schedule did not finish. On 1,000 machines the closing visits to headquarters kept both archives CPU-bound: with
400 Wi-Fi sessions each, and 6 GB of memory, fewer than 60 had ended after 140 s. The runs that were checked have 4,000
tablets, 909,000 transactions, 72 hours and a 48-hour outage, but only a quarter of the crews use the satellite, the
relay budget is 8 MiB, and there are no closing visits. So they show safety, and delivery along the chains that exist,
but not convergence: 80 of 137 million (transaction, holder) pairs had no sufficient chain.

| | 102 machines, e4d09dc | 1,000 machines, f52ecf9 |
|---|---|---|
| Shards that completed | 102 | 998 |
| Violations, undelivered | 0, 0 | 0, 0 |
| Peak hold-back | 6,149 | 10,162 |
| Metadata per transaction | 13.9 B | 17.3 B |

## Sessions that closed early

In those runs 3 of 373,000 Wi-Fi sessions ended with "the connection was closed", and no log had a warning. On 1,000
machines one pair failed five times in a row, which ended its shard, and the others were released by hand.

The guess was a silence timeout behind a busy writer, and 20,000 sessions of 200 tablets with a small relay budget did not
reproduce it. A full run with debug logs did: "the handshake exceeds 16384 bytes". The dialer sends its first flight right
behind its last handshake message, and TLS reads a whole record of it before it reports the handshake complete. So it took
a first flight of 16 KB, which needs thousands of writers, and an acceptor that is scheduled late. The limit now has room
for that record (2fef553).

The runner no longer lets one failure end a run. A shard that waits asks the other one every 10 s whether the session is
cancelled, which also finds lost shards. A timeout on the wait would not do: a tablet can rightly wait most of the run for
the archive.

## Sessions that never ended

The next full run (b1bc4de) had about a dozen Wi-Fi sessions that took minutes and 160 to 480 MB each. Two copied data
directories reproduced it. A round's last neighborhood request merges all remaining classes of boards, and a tablet
narrowed it to the class that it covers best, which the requester had already. The duplicate steps counted as news, so
each side restarted the other's round, and a round that restarts at once never sent `Synced`.

| Option | One meeting of those two tablets |
|---|---|
| None | 3,546 duplicate entries each way in every round |
| Ask a tablet for each class by itself | 348 kB and about 30 requests a round. The small coverage records overflowed their limit of 32. |
| Send, for each board, how many more dots the requester covers (868c45f) | 140 kB. A live session still repeated 12 entries twice a second, as coverage records were forgotten. |
| Also do not announce a peer's steps back to it (the same commit) | The live session is quiet after 124 kB received. |

Forgotten coverage could still circulate among three live tablets. That was not tested.

## The full schedule

The generator's usual ending has 4,000 tablets fetch the whole history, about 55 MB each, from one archive.
`--final-relays` sends it through 160 of them. Each run had a reorder window of 3 hours and 400 archive sessions.

| Seconds for | 102 machines, b1bc4de, a less optimized build | 102, c88a825 with 868c45f | 1,000, a93fadc |
|---|---|---|---|
| The 72 hours | 960 | 480 | 340 |
| The 160 visits, twice | stopped | 255 | 65 |
| Passing the history to all tablets | | 250 to 350 | 50 to 120 |
| 4,000 direct visits | | 850 | about 230, twice |

- In the first run the archives spent 60% of their CPU scanning the log for each plan (archive-planning.md).
- In the second, their shared history no longer fitted its limit, and 78 readers met on SQLite's global mutex for memory
  statistics: 55% idle, at 135,000 context switches a second. Both were fixed together (8225ffa, e64e9dc).
- Its direct visits repeated the mistake above: in order of declaration they kept two machines busy. Shuffled, they are
  bound at 19 sessions a second with the archive 80% idle, probably by the runner's own reads after each session.
- One round of visits left 1 of 4,002 devices settled, although 400 tablets had all settled: tablets write repairs when
  the fleet's data reaches them, and those make the archives write more. A second round gave 421. In its last hour
  tablets still wrote 166 repairs and archives 14, for a reason not found. No final board differed in either run.

The repairs had three causes (items-and-repair.md), and the hold-back two (hold-back.md). With those fixed, and with an archive's
sessions sharing the runner's reads (d943b3f), 102 machines at b5e292a played both rounds of visits in 15 minutes, where
one round had taken 34. All 4,002 devices settled. The second round of 4,000 visits took about 55 s.

A device that is not settled can also be the checker's caution. It does not rely on a meeting during which a device lost
power, so one long meeting between the archives left the second archive and its 250 tablets unsettled in a fault run.
An earlier run with 1 of 242 unsettled had the same faults, but its history is gone.

## Where the simulator was wrong

For release 0.2 it did not play 4,000 tablets to the end, so its predictions came from 400.

- It showed neither of the session defects. It has no TLS, and the second was seen only at full size, after 60 hours.
- It predicted a hold-back of about 6,400. The released rules gave 21,685 on a tablet and 21,794 on an archive
  (hold-back.md).
- Its links lose nothing, and nobody read the rate of relay data from it (lossy-links.md).
- Metadata agreed: 11.4 B against 11.6 B.

It later played the whole reference scenario. That has one archive and no long outage, so the columns below are different
scenarios. The first two come from runs whose histories were not kept.

| | Simulator, before 85383b0 and d31bdb9 | Real processes, before those fixes | 1,000 machines, 272a4e1 |
|---|---|---|---|
| A tablet's peak hold-back | 4,979 | 12,571 (with 85383b0) | 3,764 |
| Settled devices | 1 of 4,001 | 1 and 421 of 4,002 | all |
| Mean delay against the bound | +2.1% | +0.1% | -0.6% |
| Metadata per transaction | 12.2 B | 11.6 B | 11.3 B |

- It was right that the fleet would not settle, which 400 tablets had not shown.
- It put hold-back just within the target while real processes had 2.5 times as much. With one archive it could not show
  the archives' 22,000 at all. It also samples at the end of a meeting, and the runner after each session.
- On delay it is the runner that is wrong: the reorder window delivers early.
- Its links have no loss or slow start. A catch-up of 144 kB is allowed bytes / 20,000 + 2.4 s at 700 ms; with 2% loss the
  median took 3.2 s beyond the bytes, and the worst 7.3 s.

Playing one scenario on both would separate these causes. That has not been done at full size.

## The runs for release 0.3

Each ran once at b5e292a and once at 272a4e1, with the same scenario and faults. docs/fleet-run.md has the later figures.

- The medians of the lossy runs repeat within 3%, but their tails do not. The earlier p99s were 27.1 s for the 80 reference
  tablets, 18.4 s at peak traffic, and 118.7 s with faults, where one catch-up of 200 did not complete in its meeting.
  That was not traced. In the later fault run,
  five of the six slowest were on the two machines behind the last one-way partition, and took 106 to 116 s, which suggests
  the silence timeout of 100 s.
- Before 1,000 machines played for 10 minutes, they took 12 to start and 3 to receive 107 MB of binary and scenario.
  Their histories had 94 MB. One archive's machine collected them, and checked them in 31 s.
- Five times the cores made the run only a third shorter. The 72 hours took about 260 s against 345 s.

## A board that was set up in two transactions

The fault run at a93fadc reported 21 violations, all in one read on the archive with the empty disk, just after its
start: board b79 lacked the items s7980 to s7999. The set-up fills each transaction to 1 MiB, and recomputing that split
puts the start of the second one at exactly s7980. So the archive showed a consistent state, which the checker's model of
the set-up does not have. The same faults on an earlier commit gave no violation. Since a119dbf the runner creates each board
in one transaction. A run with these kinds of faults on release 0.2.0 then had 0 violations, 0 undelivered and 502 of 502
settled; its history was not kept.
