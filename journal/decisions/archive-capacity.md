# 2,000 catch-ups at once

> One transfer for a crew, and the order of work, for 2,000 catch-ups at once.

## Problem

One archive of 8 cores should bring 2,000 tablets up to date at once, each on a link of its own, with a p99 of 30 s and 3 GB above idle. At 77e5730
the median was 169 s, 102 tablets did not finish, 884 connections were rejected and the archive took 5.6 GB (real-machines-0.4.md).

**The roofline.** The handshakes and an upload take 3 s, and the shortest transfer 5 s. That leaves 22 s of 8 cores, or 88 ms for each tablet. On the
test machines the tunnels take a share, and the archive gets about 6.4 cores: 70 ms. One catch-up took about 350 ms, and its profile is flat.
So no tuning of the encoder reaches the target. Either most tablets get no encoding of their own, or the encoding is five times cheaper.

## Options

| option | verdict |
|---|---|
| A cheaper encoding under load, such as the bulk frames | Not built. The p99 tablet has 268 kB, so the link allows 1.6 times the bytes. Without the dictionary and the references between boards I estimate 3 times. |
| Each board encoded once for all its 40 holders | Not built, for the same reason: a transaction's stamp and a move's values would be paid on each of its boards. |
| Each board's difference and dictionary cached | Not built. They are under a third of the time, each tablet's own entries change half of its boards' differences, and every upload changes the cut. |
| One transfer for mates, of a cut without their entries | Not built. Each repair follows those entries, so a second response with a dictionary of its own would be needed. |
| One transfer for the slots that no mate has touched, and one for each mate's rest | Not built. The rest is the busiest fifth of the slots, and a position would no longer be a range of ids. |
| **One transfer for mates that includes their entries, which each subtracts** | Built. |

### Subtracting

Fields and location keys are joined, so applying them twice changes nothing. Tallies and counters are sums, and the receiver subtracts its part of them.
For the dictionary it undoes its tallies, and takes the values of the tasks that it has moved away from its own entries. The sender needs no knowledge
of who shows what, and the codec did not change. Subtracting happens before the piece is staged, so resuming and forwarding did not change either.

In 60 random histories of three mates with many conflicts, tablets listed 125 conflicts that the archive did not and lacked 27, of 2,421. With transfers of
their own the counts were 126 and 27.

**The wrong guess** was that mates have the same boards. The first version grouped by a hash of the scope, passed its tests, and shared nothing: each mate
lacks 5% of its lead's boards. A transfer now covers the boards of any member, with those of all as its dictionary.

## Runs

2,000 tablets on 16 machines, as docs/results.md describes, one run each. The first row missed hours 0 to 48 instead, and was on other machines.

| build | day 3: p50, p99, s | its peak above idle | 720,000 writers: p50, p99, s | its peak above idle |
|---|---|---|---|---|
| 77e5730 | 169, over 266 | 5.6 GB | | |
| A: the work queue, 4,096 handshakes, shared transfers (fdcdd52 before its rebase) | 50.3, 66.2 | about 4.4 GB | 67.6, over 80 | over 4.1 GB |
| B: uploads in the order of the requests, and the rest of the next table (80a8581) | 25.4, 37.2 | 2.5 GB | 43.8, 55.5 | 3.6 GB |
| C: sets move to a new writer table only when no catch-up waits (0e07d84) | | | 37.7, 51.6 | 3.1 GB |

## What each change gains

The test machines were available for two short periods, so only C was run by itself. The others have the share of the profile that they removed.

| change | evidence |
|---|---|
| Shared transfers | 400 encodings instead of 2,000. Locally, 105 tablets took 140 to 173 ms of the planners' time each, against 513 to 576 ms in builds without sharing and without link-time optimization. A tablet's bytes rose from a mean of 151 to 162 kB to 189 to 208 kB, with updates included and other tablets. |
| The work queue, and encoding to the end | Not separable from the above. In A no catch-up waited for relay data, and encoders existed only on the 8 planners. |
| 4,096 pending handshakes instead of 1,024 | 0 rejected connections instead of 884 |
| 96 uploads at a time, ordered by their groups | In A the writer took 213,000 entries as one batch, and the planners idled from second 9 to 19. In B they never idle. Early responses are also shorter: the median fell from 194 to 163 kB. |
| Waiting sessions hand over repairs | In A the tablets lacked the archive's repairs, wrote 23,000 entries of their own and kept its writer busy for another 15 s. In B they wrote 6,000. |
| Announcements wait for catch-ups | From 27% of the planners' time with 720,000 writers to 8%, which is the first inventories |
| Sessions keep no old `View` | Three fields had each kept a version of every board. In A memory grew by 200 MB every 3 s while repairs arrived. |
| Slices selected into one buffer, the dictionary built board by board, slots prefetched | Planning fell from 1.42 times the encoding to 0.93, while the encoding gained forwarding records. Building board by board had been slower while the entries were scattered (archive-planning.md). |
| The longest responses first | The last tablet is current 7 s after the last response is planned. The longest transfers take 11 s. |
| mimalloc | Within the noise locally: 144 ms against 155. It costs 56 MB when idle and failed `season/archive_load` once, with 11 MB for each further session. A, B and C had glibc, mimalloc from the start, and the same. The release switches at 64 sessions, which has not run at 2,000. |

### The regression case `season/archive_load`

It allows 10 MB for each session from 4 to 12. That growth is mostly four more planners, of about 14 MB each. With mimalloc at 64 sessions it was 9.4, 9.6, 10.1 and 9.4 MB.
54715eb frees the selection once the dictionary is built, and reserves no tables. The case then had 7.8, 9.0 and 8.5 MB. **The wrong guess** was that the selection's
own buffer was the cause: with the shared bodies of archive-planning.md restored, the growth was the same, and both peaks were 5 MB higher.

With 105 tablets locally, the peak was 1.07 GB with mimalloc from the start, and 1.13 and 1.21 GB in a later build with the switch. I suspect that glibc keeps what is freed after it.
That later build had no dictionary failure in two runs, where 80a8581 had two in one.

## Left

- **The p99 is 7 to 22 s too high.** On day 3, 77% of the planners' time is the 400 shared transfers, at about 290 ms each: 52% encoding, 18% coalescing, 14% the
  dictionary, 9% selecting and 4% heads. The writer takes 20 s, half of it for repairs.
- **With 720,000 writers** the median is 200 kB instead of 163, since each restart is in the cuts. Choosing and coding sets takes 14% of the first 22 s, of which
  `estimate_cost` has half.
- **Snapshots are not shared.** The 145 tablets of reassigned crews each get their own, which raises the p99 of bytes to 680 kB and the median time by 13 s.
- **Updates were not shared.** With relay data they cost as much again as all catch-ups. They wait until the last tablet is current.
- **With fewer than five mates** in the queue the gain falls in proportion. `benchmark archive-load --sessions 2000` takes every second tablet, so 2.5.
- **Failover,** with 500 tablets in crews, 720,000 writers and 2% loss at 80a8581: p50 18.7 s and p99 39.1 s without a fault. With one archive stopped, the p50 was 23.5 s and the p90 37.9 s
  against 27.5, but seven tablets of three crews took over 90 s. Each had up to three dictionary failures, and then downloaded for itself on the crew's link. In the runs of 2,000,
  a quarter of the tablets failed in their update. 7093a6c, which is later, names a cause.
