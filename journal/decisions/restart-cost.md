# The cost of restarts in a catch-up

> A cut named by each device's count, and the floor for restarts. Registers **superseded** by set-tables, memory by writer-table.

## Problem

With `--restarts 100`, the median catch-up of release 0.2.0 took 718 kB instead of 153. We assumed that vectors which never shrink were the cause.

That guess was wrong. The option spreads 100 restarts over four days, so 140,707 writers start within the 48 missed hours, and their nonces alone, as sorted
sets, are 494 kB. Old writers cost little where there is a baseline, and the benchmark always had one. Two new options separate the cases:

- A **season** is `--earlier-restarts 100 --restarts 4`: 400,000 old writers, and a restart a day (8,649 new writers, 34 kB of nonces).
- `--first-contact`: the tablet became current through another tablet, so there is no baseline. A second archive or a lost baseline is the same case.

## Results

`fleet benchmark catch-up --unshaped` on the reference scenario: median bytes of eight tablets, one run each. Repeated runs differ by a few bytes.

| | 0.2.0 | with 1 | with 1 and 2 | without restarts, plus the nonces |
|---|--:|--:|--:|--:|
| No restarts | 152,919 | not used | 152,924 | 152,919 |
| Season | 206,936 | not used | 196,452 | 186,880 |
| Season, first contact | 1,593,555 | 211,029 | 200,536 | 186,880 |
| `--restarts 100` | 717,506 | not used | 661,561 | 646,821 |

1. **A summary in place of the requester's writers** (`a3b28a2`, [protocol](../../docs/internals/protocol.md#sets)). A device's writers form a chain, so its number of
   entries names its part of a cut: 3.8 kB for the fleet. The archive orders the writers beyond the baseline or the expired cut by their first stamps. It keeps no
   state for this, so its restarts do not matter. Its median CPU time at first contact went from 625 to 875 ms (load average 35 to 60). In a test with 6,000 writers,
   a meeting takes 410 B, and 1,577 B and a round trip when a restored device's lost run arrives late.
2. **A cut by device** (`a3b28a2`). Each device's growth is predicted from its total, and then divided among its writers. The last row's gain is too high for real
   fleets, since all runs of a device have the same length in that benchmark.
3. **Authors by device and run** (`14523d6`). A restart used to reset a writer's frequency, rate and boards. It matters only without coalescing: the crew's union with
   every entry went from 212,878 to 208,338 B in a season, and from 160,432 to 160,430 B without restarts.
4. **A later response's cut against the first's** (`1c56d2d`). A second response on a slow link repeated every nonce. The test of a leader and its crew mate takes
   23,440 B instead of 46,495.
5. **A register for the cut that a response reached** (`00656eb`). A neighborhood request's `from` overwrote that cut, so its `have` listed the new nonces back to the
   archive: 67,449 B, now 17,275. I first kept the session's first `from` instead (`1c56d2d`), which did not change that request.

A forwarded step's cut now goes against a register too, where it listed all writers; I did not measure that. A baseline's id grew from 32 to 64 bits, since a
collision would give a wrong cut.

The fleets of the model test and the campaign are too small to reach these paths, so I also ran them with the thresholds at 0: 1,500 model seeds with 1 to 3, and 1,500
campaign seeds with 1 to 4, of which 500 had 5. All pass.

Changes 1 to 3 do not slow the simulator. 700 tablets for 4 hours, side by side: 70.2, 68.4 and 70.8 s of CPU before; 68.4, 71.2 and 60.9 s after.

## The floor

A tablet must decide alone whether a dot from any peer is in its cut, and that dot can be from a restored disk that no archive has heard of. Deciding membership with
an error of 2^-32 takes about 32 bits per writer. So each restart since the requester's cut costs 4 bytes, however the cut is named.

| option | why not |
|---|---|
| Shorter nonces, chained to the previous writer | 16 bits would halve the cost, and let one restore in 65,536 reuse a dot. |
| The start time as the nonce | Clocks that reset, and clones that start together, repeat it. |
| Ids that an archive hands out | They would be on the disk that is restored. |
| A generation in the top 8 bits | It saves naming each device's running writer: log2(100) bits, 3 kB in a season. But nonces in order of age cost 32 bits instead of 28 with `--restarts 100`. |
| Set reconciliation, or hashed ranges | They cost several bytes for each differing writer or further round trips. A summary costs a byte per device. |
| Keeping the writer while the machine stays up, by a token in volatile memory | Not tried. It is the only one that removes the cost, though not for reboots. It changes the rule that each start takes a new id. |

## A live edit of 299 B

An archive's own edit becomes archived with the tablet's receipt. Up to 30 seconds later the archive announced that, and the tablet ran a round of requests that
brought nothing. The benchmark counted the round with whichever edit it met. Now such an announcement starts a round only if the receiver needs an archived entry
(`df15399`). The largest edit went from 271 B in my run to 111 B. An edit that meets the announcement itself took up to 140 B, in a season.

## Left

- Set operations and stored cuts are linear in all writers. A season's catch-up takes about 540 ms and 144 MB on a tablet, against 160 ms and 49 MB, before and after
  these changes. The profile is flat, with page faults first. Sharing unchanged chunks between sets would fix it, and would change every user of `DotSet::ranges`.
- Each stored baseline is a whole vector, 1.4 MB after a season, and an archive keeps one for each tablet. It could store summaries.
- Two tablets that meet for the first time list all writers. A tablet lacks the entries by which an archive orders them.
- A tablet beside another's relay traffic took 11 to 20% longer in a season, against at most 3% without restarts (three runs, load average 35). I did not trace it.
