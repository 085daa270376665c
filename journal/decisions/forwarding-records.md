# What a transfer says about departed tasks

> Compress the paths of departed tasks, but omit and hash nothing.

## Problem

Lossless coding has about 3% left (state-transfer-codec.md), and the open, hot and uneven workloads need 8 to 20% less. Most of what a transfer sends beyond the shown items
is *forwarding records*: the slots of tasks that have left a board. On a busy uneven tablet, 13,500 of 24,400 new tasks only *pass through* the scope, at 26 B each.

A record serves two purposes. It hides an older move to its board, and it withholds an older copy that lacks a write which the device has applied. The question was
which part of it can go without breaking either.

## What each part costs

The share of the difference that is saved, by changing it before it is coded. Each figure is the mean of eight tablets on seed 5, at `1f1dd99`. `codec_accounts --all` prints the first three rows.

| a record loses | reference | text | open | hot | uneven | its busiest tablet | few boards | small, day 3 | small, day 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Everything, if the task passed through | 5.0% | 1.8% | 7.0% | 22.5% | 23.2% | 31.8% | 28.1% | 11.6% | 5.1% |
| Its id for a 48-bit hash, if the task passed through | 0 | 0 | 2.5% | 0 | 7.8% | 10.5% | 7.6% | 3.9% | 1.6% |
| Its field stamps | 3.9% | 1.4% | 1.6% | 11.2% | 5.6% | 7.7% | 9.2% | 3.7% | 4.7% |
| **Its own key and stamps for those of the task's last slot** | **0.8%** | **0.3%** | **0.1%** | **5.4%** | **2.4%** | **3.4%** | **8.0%** | **1.9%** | **2.1%** |

*Few boards* is `--workload hot --uuid-ids --hot-share 0.6 --tablets 600`, and *small* is `--workload uneven --tablets 400`. The day-30 column assumes that the receiver has exact records
of the earlier days.

## Options

**The wrong guess** was that an operation which needs a record is rare. Tasks come back: 7% of the arrivals from outside the scope have a record on day 3, 62% on day 30 (small), and 89% on
day 120 (reference). Each of them must be compared with it. And on busy boards two of three offline transactions conflict.

| option | verdict |
|---|---|
| No record, or a short filter; an arrival that matches is pending | Rejected on paper. A return cannot be told from an older copy, so most tasks that another crew moves to a tablet's boards would be pending until it hears from an archive. |
| One bound for all fields, the departure key | The same: a task that returns unchanged has stamps below it. |
| The same, but only arrivals that are concurrent with the transfer are in doubt | Wrong. A device that has the transfer's cut, and not the boards that the task passed, can move an older copy on. Its move follows the cut. |
| Each move carries the archived cut at which its copy was last known to be the only one | Not built. It is the only sound form that I found for the first and third rows, with pending tasks only on real conflicts. It needs a new field in every move, an order among the cuts of two archives, and steps that end only after an archive's repairs. A move into a board without the record is also never *stated*. |
| Hold such an arrival back | It would block nearly every offline crew's transactions until the receiver meets an archive. |
| Stamps to the minute or the hour | A copy's stamp in the same interval is usually the same write, and sometimes a concurrent one that lost. Telling them apart takes the bits that were saved. |
| No stamps of carried fields | Two copies that meet must be merged field by field, and a tablet must write those stamps when it moves the task on. |
| A hash for the id | Not built, see below. |
| **Path compression** | Built. |

### Why not hashes

- **It only postpones the bytes.** A task that returns and stays needs its id. On day 30, tablet 00000 of *small* saves 8.8 kB and has 1,967 such tasks. Their ids take 30 kB if the sender
  does not know which of them the receiver has, and I estimate 12 kB if it does.
- **A hash changes the slot's position.** Snapshots are ranges of ids, which can come from different peers and cuts, and each range is brought to one cut by itself. A record that is named in one range and
  hashed in another is lost. A prefix of the id keeps the position, but is unsafe for ids that share one, and a sender cannot check ids that do not exist yet.
- `include_departures` could not list those tasks.

It would suit a fleet with random ids whose tasks seldom return.

## Path compression

A record may know *more* than its board's slices say, as long as that is true: a repair does the same. So each record of a task gets the key and the stamps of its last slot in the transfer, and the codec
sends them once.

More knowledge can hide a copy that a holder with exact slots shows, which would break promise 4. So the slot is flagged, and if it has an arrival that it does not show, the device writes a repair in the same step.
Its set of transactions then differs from the other holder's, and once that has the repair, both show the same.

The dictionary assumed that a receiver's record equals the sender's. I first thought that the receiver would have to list its compressed boards. It need not: its record lies between the sender's record and the live task, so
a stamp that those two share is the receiver's too. That holds only for a task that stays in the scope, and not for the record's key. So tasks that pass through again no longer inherit stamps, and entry streams do not
refer to the stamps of hidden slots.

| difference of three tablets, kB, seed 5 | exact records | compressed |
|---|---|---|
| Hot | 625, 555, 812 | 590, 523, 774 |
| Uneven | 1,107, 707, 388 | 1,071, 694, 382 |
| Reference | 128.1, 165.4, 99.5 | 126.5, 163.2, 98.9 |
| Reference on day 120, one tablet | 146.3 | 145.8 |

The last slot's stamps are inherited by the others, so the gain is the earlier departures' stamps and destinations, and the overwritten field stamps. Naming the slots costs a little more.

### With conflicts it gains nothing

Those figures are from `prepare-catch-up`, whose fleet is always connected. I had assumed that they carry over. In simulated fleets with busy boards, whose crews are offline for a day, they do not: half of the slots
have a settled or superseded key, a quarter are due, and only 1% are compressed.

| one run each, exact records and compressed | repair entries | pending tasks | satellite MB a day |
|---|---|---|---|
| `--workload hot --uuid-ids --tablets 40 --transactions-per-day 150 --hours 72 --seed 7` | 4,329; 4,337 | 4,481; 4,488 | 3.70; 3.70 |
| `--workload uneven --tablets 60 --transactions-per-day 150 --hours 96 --seed 11` | 6,277; 6,264 | 9,360; 9,384 | 1.35; 1.34 |
| `--workload hot --uuid-ids --hot-share 0.5 --tablets 16 --tablets-per-crew 1 --transactions-per-day 300 --meeting-rate 0.5 --hours 144 --seed 9` | 1,356; 1,361 | 2,120; 2,131 | 2.62; 2.62 |

Most catch-ups of these small fleets are steps, not transfers. Four transfers of the last one, of 108 to 178 kB, show where the headroom of such a fleet is:

| change to the difference, with compression | gain | what it would cost |
|---|--:|---|
| None | 0.0% | |
| No settled keys in a slot that the receiver lacks | 1.7 to 2.7% | A receiver with concurrent slices keeps open keys, and so may repair more often. |
| No settled keys at all | 4.3 to 4.6% | Location maps grow with a task's age. |
| No settled or superseded keys | 10 to 11% | The report of moves that lost |

None of the three is built.

### Checks

The item model passes 330,000 executions with compression in each transfer, also with the last slot outside the receiver's boards. The campaigns pass 300 seeds, and 200 with `--relays-only`, in which the dictionary fails 13 times with
and without compression. In 207 transfers of four larger simulated fleets it never failed.

Two of my three mutants survived the item model at its default 2,000 seeds, so each has a directed test.

## Result

Shares of Yrs's bytes for the slowest tablets: the median and the worst of eight, one run each. The seeds differ, and the second column also has the hashes of uploads (uploads.md), so the differences are
not this change's own gain. That is in the table of differences above.

| workload | `1f1dd99`, seed 77 | `0e07d84`, seed 2029 |
|---|---|---|
| reference | 0.375, 0.438 | 0.365, 0.390 |
| text | 0.479, 0.586 | 0.478, 0.534 |
| open | 0.572, 0.653 | 0.542, 0.584 |
| hot | 0.534, 0.610 | 0.501, 0.548 |
| uneven | 0.528, 0.616 | 0.501, 0.513 |

**Only the reference meets 0.5 on every tablet, and the three medians are missed.** On day 30 of *small*, every tablet is below 0.45: our bytes stay the same, and Yrs's grow by 29%.

I did not measure the CPU time of `compress_paths` by itself. It parses the difference twice.

docs/results.md has the alternating runs. Those that it replaces were on seeds 1001 and 1002: 0.38 (0.37 to 0.44) on the reference and 0.55 (0.54 to 0.62) on uneven, at `b3351fe`.
