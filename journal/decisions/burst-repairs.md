# Repairs in a burst of catch-ups

> Each response ends at one of the archive's views, a second archive or the waiting tablets store the repairs, and archives replicate whole views.

## Problem

200 `uneven` tablets upload 90,000 entries within 12 s. The archive repairs 50,000 slots in about 2,400 entries, which are 27 MB before compression and
2.6 MB on a link. Until another device stores them they travel whole (invariant 6), each with all earlier ones.

A trace of every message (branch `burst-trace`) found all five causes of release 0.5.0 at 24b4a28, and four more with two archives. The machine was
overloaded, so only the bytes and counts of these two runs mean anything. Both were stopped before their end.

| 24b4a28, mean kB per tablet until current | one archive | two archives | with the changes below, one; two |
|---|--:|--:|--:|
| Slots of transfers | 584 | 619 | 726; 692 |
| Steps | 1,062 | 195 | under 2 |
| Whole repairs, and relay data | 62 | 29 | 18; 15 |
| Sets | 73 | 56 | 49 |
| Transfers started, of 200 | 184 | 258 | 200 |
| Slots that the tablets repaired again, in all | 145,403 | 98,593 | 199; 212 |

| cause | effect |
|---|---|
| A response left out the repairs above its share, but not their conflicts. | Each tablet wrote and uploaded them again, and a second response brought all copies. |
| A response above 1 MiB kept its entries reserved. | 512 MiB filled, and later tablets got steps without a dictionary, three times the bytes. |
| Stream 0x31 sent what was unarchived at the request. | 315 kB for each tablet after it was current |
| A transfer included an entry that the tablet had shown since its request. | The tablet dropped it. |
| An archive asked the other for its repairs first, and for its uploads afterwards as relay data. | Both repaired every conflict: 45,600 slots each. |
| That session had a window of 64 KiB for each flush, its announcements queued behind all catch-ups, and it never sent while input kept arriving. | 70 kB in 10 s. The archives asked the tablets for what the other had: 8 MB of second uploads. |
| The survivor of a kill lacked the other's uploads. | It could not resume, and sent 3.5 MB of steps. This was the suspected stall: of 24 tablets, five took 181 to 198 s. |
| An archive postponed due repairs while any upload was open. | Tablets wrote them. |

## The cut of a response

| option | verdict |
|---|---|
| Requests wait until the whole backlog is archived, with two entries for each receipt | The prototype for 0.5.0. It idled links for up to 30 s, and a shorter window made no progress. |
| Keep deferring, and let the tablet hold the transfer until the repairs follow | Not built. The later uploads would come as steps, at about twice their cost in a transfer. |
| Count repairs as archived at once | Rejected in repair-custody.md. |
| **End at a view of the archive, and wait only for the repairs of the first view with the upload** | Built. |

A flushed view has the repair of every conflict in it, so a tablet that takes one writes nothing. *Current* keeps its meaning, since that view is later than the request and the upload.
The response takes the latest view that costs at most eight more whole repairs.

A request waits only while it would carry more than 48 repairs whole. That many take about 3 s on the link, which is also the wait. Meanwhile its link carries
shares of **the entries that its own response would have**. So waiting never costs a tablet more than not waiting, and a tablet that is left alone takes all of them.
A share is limited by the window of relay data, since every session waits for the slowest one, and is given out again after 4 s.

- **A second archive goes first.** Tablets get shares only when the oldest unarchived view is 3 s old. In the burst both writers were saturated for 10 s, and the tablets
  still got 15 kB of whole repairs each, against 18 with one archive. With idle writers, in `meetings`, they get none.
- **Short windows.** After a meeting that was cut, the first response does not wait. It ends at the last archived view, and the tablet asks again. That view must have half of what the tablet lacks, or else the
  response ends at the archived cut. I blamed an old view when the audit's `repair-backlog-in-windows` failed, **which was wrong:** a step took in a remainder of few entries, although they were large.
- **Alone,** a tablet takes one more whole repair for each 256 bytes of its upload, coded against that upload. Shares are coded so too. Before, a large upload's repairs came in a second
  response, and the tablet wrote them as well. This gain was not measured by itself.
- **Entries that clients commit on an archive** no longer stop the division of the repairs before them.

## Replication

| option | verdict |
|---|---|
| Requests with a larger window | Not built. An inventory, a request and a response each wait for a flush on both sides. |
| One archive repairs for both | Not built. The other could show no upload before a round trip, and would need a timeout for the first one's failure. |
| **Push each view as one frame** | Built, for a fast link and up to 131,072 entries. A frame is applied in one step, so the peer finds every conflict repaired. |

An archive that returns asks for all that it lacks in one request, stores it as it arrives, and shows it at the end. Buffering it in the session would have made no progress on a link that is
always cut. The first version withheld every response, which broke the test that a refill holds nothing back; now only one with entries of the other archive is withheld.

**The wrong guess** was that the push would suffice. Under load one archive sent nothing for 80 s: each call of its session had input, so it had deliveries, and a call with deliveries sends nothing.

Conflicts between uploads to different archives are still repaired by both. Two archives repaired 68,000 slots, and one 53,600.

## Late entries in a transfer

The prototype kept a tablet from uploading between its request and the header, which missed entries that reach the archive by another path. The tablet now subtracts them, as from a
shared transfer. **The first version gave wrong counts:** a leader subtracted only on its own boards, and forwarded the others unchanged. A fuzzer of live crews found it
(`safety/mate_counts_late_addition_twice`); the simulator and the model had not.

## Results

`shift-change --workload uneven --gateways=false --restarts-per-day 1.5 --sessions 200`, archives on 8 cores of an idle 32-core machine, with tracing. **One run each,** not alternated.
The first row is from shift-change-benchmark.md, without restarts.

| build | archives | s until current: p50, p99 | median MB | CPU of an archive, s | its peak, GB | tablets' CPU, s |
|---|---|---|--:|--:|--:|--:|
| c25f7f2, seed 3109 | two | p99 226 | 0.85 | 620 | 4.6 | 1,770 |
| 052c1cd, seed 3109 | one | 57, 102.5 | 0.74 | 297 | 3.3 | 385 |
| | two | 42, 83.9; again 85.1 | 0.70; 0.71 | 160 to 182 | 2.9 | 382 |
| | two, one killed at 23 s | 53, 98.0 | 0.76 | 264 | 3.0 | 348 |
| c893797, new seed 5273 | one | 54.5, 87.9 | 0.63 | 219 | 3.2 | 346 |
| | two | 39, 78.4 | 0.61 | 116 | 2.9 | 327 |
| | two, one killed at 20 s | 46, 90.2 | 0.67 | 175 | 2.9 | 273 |

The changes were not timed one by one, since that needed the idle machine. The first table separates them by stream, and `meetings` has a test of each.

**The order.** With one archive, the six slowest tablets had 1.3 to 1.5 MB and got their first byte after 30 to 40 s. The estimate that orders the requests counted boards, and so was the same
for all. It now counts their slots, and in c893797 the six slowest started after 20 to 25 s. That build also has the lexicon and the history index, so the order's own gain is unknown.

**The kill** cost each tablet a median of 7.7 s and 31 kB, and at the p99 36 s and 551 kB. With the new seed that was 5.8 s and 31 kB, and 25 s and 444 kB. So the target of 10 s and 50 kB is met
only at the median. The runs had 98 and 102 resumptions, and 24 and 31 further transfers. A tablet that is served early is current without the later uploads, and gets them
afterwards: 84 kB on average without a fault, with seed 3109. After a resumption it asks again, so those count until it is current. I infer that this is the tail, and did not trace it by tablet.

**The limits in CI.** In twelve runs of the small burst, the worst link took 226 to 233 kB, and 269 to 414 kB with a kill.

## Left

- **Meshed tablets** still repair a conflict wherever its two entries first meet. A holder that is no author could take the step back for a few hundred milliseconds, as it does within a
  download. That was not built. Live tablets repaired 1,800 to 4,800 slots in all after they were current.
- **A refill** of more than 131,072 entries, or over an uplink, repeats the repairs of the history.
- **The p99's bound** for seed 5273 is about 74 s: that link carries 1.44 MB, after 2 s of handshakes. One archive is 14 s above it, since its longest responses start after 20 s. By then it has
  applied the uploads (12 s) and got their repairs archived (18 s).
