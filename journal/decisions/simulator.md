# The simulator

> Virtual time, forks and sampling.

All timings are from a 32-core AMD EPYC at a load average of 40 to 200, so they rank options and no more.

## Problem

Play 4,000 tablets for 96 hours on the real core and wire bytes in 30 minutes and 64 GB, with a result that does not
depend on the thread count. A test compares whole histories. The first design took 24 minutes for a tenth of that.

## Scheduling

| Option | Verdict |
|---|---|
| One event queue | Deterministic, on one core. It is what `--threads 1` amounts to. |
| Global windows of the smallest latency | 2.5 ms windows hold about one event. Not built. |
| Tasks: one connected component between two changes of its meetings | Chosen. Known from the scenario alone, so crews that are apart run hours ahead of each other. |
| Nested windows inside a task | Chosen. 350 ms windows separate the archive from crews, and 2.5 ms windows separate a crew's tablets. |
| Passes that read a frozen copy of the archive after their first seconds | Chosen for large fleets. See below. |

Sessions on one `Hub` depend on the order of their calls, so they cannot run in parallel deterministically. Only an
archive's sessions in a crowd, which get their own hubs, do.

## The roofline at full size

My first guess was that barriers would be the limit, and the second that empty rounds were. Both mattered less than this:
a pass can upload something that the next pass must see, so all 2,800 passes ran in time order, and on average only
1.9 of them overlap. The budget is 57,600 s of CPU. These are estimates from the scenario and from profiles of its first hours:

| Work | Amount | CPU |
|---|---|---|
| Modelling codec on satellite links | 2,800 passes x 240 s x 20 kB/s: up to 13 GB, at 1 MB/s on each side | up to 27,000 s |
| Whole entries on Wi-Fi | 1.2 million x 4,000 = 4.8 billion, at about 1 us, two thirds of it in zstd and validation | 5,000 s |
| Entries on a tablet's own boards | 183 million, at about 20 us for both sides | 4,000 s |
| Operations on sets of 4,000 writers (64 kB each) | 600,000 session ends, each with hundreds of operations at about 10 us | 42% of the profile at hour 27 |

## Overlapping passes

| Option | Verdict |
|---|---|
| Exact order with cheaper passes | Needs 1.2 s a pass; one took 2.5 s at hour 8, and they grow. Not built. |
| Each pass reads the archive as of 30 minutes earlier | Adds that to every delay: about 3%. Not built. |
| One archive replica for each link, merged periodically | 20 authors of repairs, which the checker would have to model, and no longer one archive. Not built. |
| Fork after a fixed time | The archive plans and encodes the response in that time, which is most of the serial work. Not built. |
| Fork at the instant when the uploads are visible | Chosen. Only ingesting is serial, and repairs stay in the same response. |

The receipt for the archive's repairs reaches only the fork. The archive would repeat them in every response for a whole
reorder window, so it counts them as stored when it forks. docs/simulator.md has the measured effect of both shortcuts.

## CPU

CPU seconds until the archive reaches an hour of the reference scenario. The engine changed between the rows too, so they
rank the steps and no more.

| Step | Hour 8 | Hour 13 | Hour 27 |
|---|---|---|---|
| Forks | 499 | | |
| Sampling codec, a byte index for each writer, shared boards | 278 | 747 | |
| mimalloc (glibc's allocator was 18% of the profile), and set operations in lockstep | 184 | 492 | 2,690 |
| A cache of set operations for each task | 188 | 445 | 2,209 |

Sampling by itself halves the CPU time at 400 tablets (1,077 to 512 s). Neither mimalloc, the lockstep loops nor the cache
was measured by itself. Skipping only the decoder would have left up to 13,000 s of encoding for relay data.

- My first estimate of bulk frames used one ratio for a session. Its first frame is short and compresses badly, and Wi-Fi bytes
  came out 25% too high. Each size class now has its own sample.
- Equal sets and slots are shared between the devices of a meeting when it ends. A global intern table would need a
  collector, and was not built.
- Interning every trimmed form of an entry ended a full run at hour 56, when the forms of one writer exceeded 4 GiB. I attribute
  that to the archive's repairs, which touch dozens of boards, so that almost every tablet trims them differently. With seven shared
  forms and a bit mask for the others, hour 48 takes 24.6 GB instead of 28.1 GB.
- With 60 s windows, hour 32 costs 1,000 s of CPU against about 200 s. Tablets probably never complete their logs, so neighborhood
  requests on Wi-Fi go on: log scans for their plans take 30%, and `Coverage::partition` 15%. That is the engine's cost; see below.

## The full runs

With release 0.2 the reference scenario did not finish: I stopped it at hour 78, after 37,900 s of CPU and at 46 GB. From hour 49 I had
projected 16,000 to 22,000 s for all of it, which assumed that the cost of an hour levels off. It does not:

| Hours | CPU in tasks with the archive | CPU in other meetings |
|---|---|---|
| 0 to 48 | 2,400 s | 4,700 s |
| 48 to 72 | 3,700 s | 11,700 s |
| 72 to 78, and crews that ran ahead | 1,600 s | 11,900 s |

At hour 75, log scans are 45% of the profile, two thirds of them `History::read_missing` under `Plan::new`, and
`Coverage::partition` is 11%. So the next gain is in the engine: tablets should plan a response without scanning its whole span,
or be asked less often. My estimate for the whole run is 60,000 s of CPU, about the budget.

Two observations are unexplained. Hour 73 took 430 s of wall time, against 20 to 110 s for the hours before it. And in the run of 32 hours,
memory doubled from 15 to 31 GB after the closing hour had begun, so the full run may exceed 64 GB.

That run (4,000 tablets, 439,740 transactions, 60 s windows) had 0 violations, 0 undelivered and a peak hold-back of 3,416. Its mean
delay was 2.2% above the lower bound and its p99 0.9%, with shortcuts that add 0.3 points to the mean at 400 tablets.

## Making the engine cheaper

Counters of requests and scanned entries, by purpose, showed that the rising cost was repeated work in the engine. In hours 36 to 40,
tablets made 92,021 requests for joining boards, and 71,575 for neighborhoods on Wi-Fi that scanned 311 million entries. Real tablets
paid the same. A full run took too long to measure each change by itself, so they came in two batches (f73100e, eb9392a, 4bc4576).

| CPU seconds until | Hour 32 | Hour 36 | Hour 48 | Hour 64 | Memory at hour 64 |
|---|--:|--:|--:|--:|--:|
| Release 0.2 | 2,899 | 3,959 | about 7,100 | | |
| Coverage records merge; no request is rebuilt while it waits for a turn; blocked snapshots are refreshed with a backoff; plans read only missing dots | 2,609 | 3,392 | 5,187 | 12,429 | 29.2 GB |
| Also: gaps are requested only where there are some; one neighborhood request on fast links; plans read only entries on their scope; the shared log has no locks | 2,606 | 3,354 | 4,899 | 9,548 | 20.7 GB |

The two counts fell to 7,632 and 37,842, with 181 million entries scanned. The scenario then finished for the first time, in about 25,000 s
of CPU. It kept every promise, but only 1 of 4,001 devices settled, as on real machines (items-and-repair.md). With the changes of
neighborhoods.md and those to repairs, it takes 18,600 s.

## Bytes against real processes

The simulator counted 5.7% more than `fleet run --real-time` on 15 tablets. A scenario with one link for each kind of meeting
agreed within 2% on all but the first Wi-Fi meeting of five tablets: 57.4 against 42.5 kB. All ten pairs dialed in the same
microsecond, which real processes never do.

| Change | That meeting | Wi-Fi bytes of 15 tablets (real: 4.71 and 4.73 MB) |
|---|---|---|
| None | 57.5 kB | 5.03 MB |
| The node's pause of 2 ms per session between reactions to a flush | 50.0 kB | 4.88 MB |
| Dial offsets of up to 20 ms (chosen) | 42.9 kB | 4.79 MB |
| Offsets of up to 100 ms | 50.1 kB | 4.80 MB |
| The pause and 20 ms | 50.5 kB | 4.65 MB |

## What it found in the engine

| Finding | Change | Effect |
|---|---|---|
| A tablet that started after history had expired asked for its neighborhood in every round, and no tablet could serve it. One pass made 6,000 messages among five mates. | Tablets are compacted at set-up, and a new tablet skips expired history. Fast links ask again only after steps. | 50 tablets, 48 h: 24,373 neighborhood requests between tablets fell to 2,150. The changes were not measured separately. |
| `advance` compared up to 128 known cuts with the visible cut on every call. | It skips those that it has settled. | `advance` spent 9% of all CPU time in itself before, and under 1.5% after. |
| Neighborhood steps used the modelling codec on Wi-Fi, where it is slower than the link. | Bulk frames on fast links. | Not measured by itself. |
| A stale tablet kept snapshots whose unarchived entries were lost, and never asked for others (seed 11946). | It refreshes them. | The seed passes, and is a test. |

Open at that time (docs/verification.md has the present figures):

- **Hold-back reaches 6,644** at 400 tablets (7,334 with 60 s windows), against a limit of 5,000. It is one crew, for eight hours, whose visible cut
  is 10,000 entries behind the archived cut that it knows. The likely cause is relay data on most but not all of its boards.
  The entries are on disk. At full size it is probably higher.
- On Wi-Fi, neighborhood steps are 2.0 of 5.5 GB, and the same entries then arrive whole.
- Entries grow with age: over 60 days the archive's log grows by 220 B per entry in the first week and 590 B in the last
  nine days. Repairs repeated long location maps; items-and-repair.md has the fix.
- With a nearly full relay budget, a tablet asked the archive 104 times for 69 B on average, one satellite round trip each.

## Mistakes in the simulator

- Sampling replaced every step's cut by a placeholder. A receiver has no decoder until the first modelled frame, so after a response
  with only large entries it decoded the placeholder as a set. That failed two sessions in a run with a second seed of the reference
  scenario, and looked like a defect of the set codec. A table of all encoded sets showed that no encoder had produced those two bytes.
- A restored backup inherited damage that was injected later, and six seeds "could not start".
- Dialing again after a fixed second made a device with a full disk download the same response 900 times a meeting.
  With a backoff, the campaign went from about 7 to 70 seeds a second, though also from 9 to 20 threads.
- The checker counted on relays that a full disk had emptied, which the design allows. The history now records that.

## Independent review of the full-disk exemption and four seeds

**The exemption (34f512b) is less strict than promise 1.** This is from reading the code; no defect was injected. The
capacity condition excuses the dropped entries, until they are received again. The checker sets one flag per device, so:

- The device is no relay for the whole run: before the drop, after recovery, and for custody entries, which it must keep.
  A `release_space` that wrongly dropped custody entries would set the flag that excuses their non-delivery.
- Two flagged devices owe each other nothing, even when the author meets a holder directly.
- A flagged device forwards no `archive_times`, so fewer devices may get the final convergence check.

It is also incomplete: a flagged device is still credited with what it dropped. Still to do: record the time and the dots
of each drop, require that they are foreign and not visible, and remove only those from the device's knowledge at that time.

**In all four seeds no surviving disk held the entry, and the report is a checker false positive.** They still fail.
The evidence is message traces with entry counts (not dots), and a breakpoint on `record_dropped_relay_data`. Each seed
passes without the author's fault (18362: the courier's), and without disk faults (18362: with tablet 2's default budget).

| Seed | The second copy | The author |
|---|---|---|
| 33660 | Tablet 1 had left b1, took the entry as relay data at 288,601 s, dropped it for a local write on a full disk at 348,523 s, and rejoined at 862,064 s. | Restored at 387,131 s |
| 9428 | Tablet 0 took it at 86,545 s, dropped it at 94,757 s, and joined b1 at 95,777 s. Its later meeting with the author stored nothing. | Wiped at 107,780 s |
| 20900 | Tablet 2 took it at 15,155 s, requested b1 at 94,608 s, and dropped it at 120,496 s while joining. | Destroyed at 20,203 s |
| 18362 | The courier held it until its wipe at 1,382 s. The wiped author (budget 0, joining b3 and b4) met it and took nothing. The checker assumes that a device relays the chain of its previous identity. | Wiped at 1,167 s |

**Two of the losses look avoidable** (20900, 18362). `count_foreign_bytes` exempts only active boards, so an unarchived entry on a
*joining* board is relay data, which a full disk drops and a budget of 0 refuses. Keeping such entries is untested.
Also, `release_space` drops all unarchived relay data at once, even after a receipt, so `forwarded` does not mean that a
second copy still exists. The design's eviction paragraph names only archived data.

The exemption has since been replaced, and the four seeds pass: see [delivery-check.md](delivery-check.md).

## The final rounds of 4,000 tablets

`--hours 48 --window-s 60 --seed 1003` at bd89ad0, on 20 threads of a loaded machine, played its 48 hours (137,000 steps) in 570 s. The four final rounds, 48,000 more steps,
then ran at about 12 steps a second, so I stopped it. That phase, not the scenario, keeps runs of this size from finishing.
