# An archive's repairs in batches

> An archive builds each task's repair once and on several threads, applies all in one step, and merges a long upload in parts.

## Problem

2,000 `uneven` tablets upload about 300,000 entries, and one thread of each archive applies and repairs them all. In the baseline at full size, the busier archive's
writer took 95 s of CPU. Beside the planners it got 0.65 of a core, and was busy until second 130.

**The measurement.** A throwaway driver, which is not in the repository, opens a prepared archive as a `Replica<DiskStore>` on tmpfs. It ingests the uploads of 96 tablets at a time, advances and flushes, without
sessions. With two archives, each also ingests the other's previous view. Seed 27010 gives 284,778 entries with 159 MB and 166,179 moves. The builds have no link-time optimization, and other work
kept the machine's load at 50 to 70 on 32 cores. So CPU seconds are more reliable than wall time.

**The roofline** is an estimate. The uploads have about 1.4 million operations, and the repairs 0.48 million. At 3 µs to parse, merge and write a cold slot, and as much to build a repair's operation, that is 7 s of CPU,
or 1 s on 8 cores. The 280 MB of log take about 2.5 s on the one thread that may write them. So the limit is about 3.5 s, and the baseline's 95 s were 27 times that.

| share of the samples at d4fa744c | cause |
|--:|---|
| 43% | Building repairs. 64 slots were built, and then half as many, until the result fitted 16 KiB. Tasks on many boards made that more frequent, so a batch took 0.8 s at first and 3.1 s after 900 tablets. |
| 20% | Storing and applying each entry by itself, with a copy of each touched chunk and a dozen operations on cuts |
| 12% | Comparing the boards with their earlier version, and checking the changed tasks |

## Changes

The first 1,000 tablets on one archive, one run each. Each row includes those above it. All rows repair the same 89,613 tasks with the same 215,457 operations.

| build | busy, s | CPU of the writer thread, s |
|---|--:|--:|
| d4fa744c | 22.7 | 20.9 |
| Each task's repair is built once and in parallel. All entries are applied as one event, and a step takes thousands of due slots instead of 64. | 7.4 | 7.3 |
| The task index and the examination of changed slots run in parallel too. | 5.4 | 4.9 |

Three smaller changes were not timed by themselves: the mirror copies an entry's body at once (1% of the samples), a flush reads each changed board's properties once (2.5% before), and
a repaired slot is not parsed again to see whether it is still due (1%).

Three alternating runs, under more load:

| | d4fa744c | with all changes |
|---|---|---|
| Seed 27010, 1,000 tablets, one archive: busy, s | 56.0, 26.1, 24.9 | 11.1, 9.2, 7.3 |
| CPU of the writer thread, s | 23.6, 21.3, 21.0 | 4.7, 5.1, 4.9 |
| User CPU of all threads, s | 26.3, 23.7, 23.4 | 12.3, 12.9, 12.3 |
| New seed 5273, 500 of 1,000 tablets, the busier of two archives: busy, s | 11.9, 11.5, 11.6 | 5.5, 6.2, 5.7 |
| CPU of its writer thread, s | 8.8, 8.7, 8.7 | 2.3, 2.5, 2.4 |

In the runs with seed 5273, both archives and both builds ended with the same content hashes. The repairs' bytes are the same within 0.2%, in a third fewer entries.
All 2,000 tablets take 14.5 s, 11.5 of them on the writer thread, and about 30 s of CPU in all. That is four times the roofline. The rest of the profile is flat: the flush has 2 s, and no other serial part has over 1 s.

## How many repairs

| seed 27010, 2,000 tablets | repairs of a task | for each of the 113,654 tasks that one archive repairs | MB |
|---|--:|--:|--:|
| One archive | 180,020 | 1.58 | 121 |
| Two archives, in all | 189,614 | 1.67 | 126 |

Each of those tasks has at least one conflict, so the aim of two repairs for each conflict is met. *The wrong guess* was that conflicts between uploads to different archives double the count. They add 5%, since each archive
has the other's earlier batches. The baseline on real machines, with 325,000 entries, had 180,000 in all. So electing one archive to repair for both was not built.

**The bytes do grow faster than the conflicts.** Each batch repairs about 9,000 tasks, but a repair has 346 bytes in the first batch and 1,035 in the last. Every board that a task has lost on gets all its marks again with each
further lost move. With two archives, the 3% of the repairs that have eight boards or more take a quarter of the bytes.

The sparse form of a repair would send each board only its own keys. It was not tried for ordinary repairs: a holder of one losing board would list fewer conflicts, and the codec predicts the uniform form. Location keys have about 3% of the archive's
profile at full size.

## Merges in parts

A commit needs repaired boards and a flush, so it waits for all that the writer has applied. journal/bugs/0.7/commit-waits-for-merge.md has the figures.

| option | verdict |
|---|---|
| Merge on a copy of the boards, and let commits pass | Not built. Writing the repairs of 160,000 conflicts in one flush alone exceeds 200 ms. |
| Always repair after about 1 MB | Rejected. Batches of 12 tablets took 8.6 s instead of 5.4, and 11% more bytes of repairs. |
| **Repair and flush after 256 KiB for each device whose entries wait** | Built. One long upload is divided, and a burst of many is not. |

An archive does not stop while received repairs or archived entries wait, since it would repeat those repairs. The first version forgot the received repairs whenever the cut had caught up, so it repeated those
of a view that arrived in several frames.

## Views above one frame

A view was pushed to the other archive only if it fitted one frame: 64 MiB, or 16 MiB compressed. At 800 bytes for each entry with its repairs, that ends below the documented 131,072 entries.
A push now has up to 256 MiB in several frames. The last has the first entry of each other device's writer, so the receiver stores the frames as they arrive and can show nothing before the end. That needs no new message.

## A killed archive

`shift-change --sessions 60 --running-archives 2 --no-relay --fault kill`, seed 27010, one run on the loaded machine:

| | p50 | p99 | target |
|---|--:|--:|--:|
| Seconds more until current | 1.0 | 27.0 | 10 |
| kB more until current | 19 | 346 | |
| kB until settled, without and with the kill | 763, 769 | | |

**The target is not met.** Nine of the ten tablets that lost most took 165 to 360 kB more, which is 8 to 18 s of their 15 to 31. The survivor resumed 31 transfers. A resumed transfer always ends with `has_more`, so the tablet asks again, and is
current only after the uploads that followed the transfer's cut. Without a fault it downloads those after it is current. I infer that this is the tail, since the bytes until settled hardly change.

The tablet could count as current once a resumed transfer includes the survivor's first inventory. That was not built: no data would arrive earlier, and *current* would no longer follow a request of that session.

## Left

- In the run without a fault, three of the largest tablets downloaded 1.9 to 2.6 MB, against 1.0 to 1.4 MB in the run with the kill. It had 79 transfers for 60 tablets. The cause was not traced.
- An archive that returns and lacks more than 131,072 entries still repeats their repairs.
- The effect of the shorter steps on a refill was not measured.
