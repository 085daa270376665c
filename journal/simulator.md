# The simulator

All timings are from a 32-core AMD EPYC at a load average of 40 to 200, so they rank options and no more.

## Problem

Play 4,000 tablets for 96 hours on the real core and wire bytes in 30 minutes and 64 GB, with a result that does not
depend on the thread count. The determinism holds, and a test compares whole histories. The time is missed by far.

## Scheduling

| Option | Verdict |
|---|---|
| One event queue | Deterministic, on one core. It is what `--threads 1` amounts to. |
| Global windows of the smallest latency | 2.5 ms windows hold about one event. Not built. |
| Tasks: one connected component between two changes of its meetings | Chosen. Known from the scenario alone, so crews that are apart run hours ahead of each other. |
| Nested windows inside a task | Chosen. 350 ms windows separate the archive from crews, and 2.5 ms windows separate a crew's tablets. |
| Passes that read a frozen copy of the archive after their first seconds | Not built. See below. |

Sessions on one `Hub` depend on the order of their calls, so they cannot run in parallel deterministically. Only an
archive's sessions in a crowd, which get their own hubs, do.

## Why the full size does not fit

My first guess was that barriers would be the limit, and the second that empty rounds were. Both mattered less than this:
a pass can upload something that the next pass must see, so all 2,700 passes run in time order, and on average only
1.9 of them overlap. The satellite link is busy with relay data for the whole window, and the modelling codec handles
about 1 MB/s. At 400 tablets a run uses 2.2 cores and 17 minutes. At full size the passes alone hold up to 13 GB, so
an estimate is several hours. Before the modelling codec, `--window-s 60` at full size reached hour 4 in 23 s with
12 GB, and had not reached hour 8 after 100 s.

The next step is a bounded reordering at the archive, as `fleet run --reorder-window-s` has: after its uploads a pass
continues against a frozen view and store, and what it delivers later is ingested at a fixed later time. That makes a
delay wrong by up to the window. Even then, 4.8 billion entry transfers and the codec are an estimated 30,000 s of CPU.

## What it found in the engine

| Finding | Change | Effect |
|---|---|---|
| A tablet that started after history had expired asked for its neighborhood in every round, and no tablet could serve it. One pass made 6,000 messages among five mates. | Tablets are compacted at set-up, and a new tablet skips expired history. Fast links ask again only after steps. | 50 tablets, 48 h: 24,373 neighborhood requests between tablets fell to 2,150. The changes were not measured separately. |
| `advance` compared up to 128 known cuts with the visible cut on every call. | It skips those that it has settled. | `advance` spent 9% of all CPU time in itself before, and under 1.5% after. |
| Neighborhood steps used the modelling codec on Wi-Fi, where it is slower than the link. | Bulk frames on fast links. | Not measured by itself. |
| A stale tablet kept snapshots whose unarchived entries were lost, and never asked for others (seed 11946). | It refreshes them. | The seed passes, and is a test. |

Open:

- **Hold-back reaches 6,644** at 400 tablets (7,334 with 60 s windows), against a limit of 5,000. It is one crew, for eight hours, whose visible cut
  is 10,000 entries behind the archived cut that it knows. The likely cause is relay data on most but not all of its boards.
  The entries are on disk. At full size it is probably higher.
- On Wi-Fi, neighborhood steps are 2.0 of 5.5 GB, and the same entries then arrive whole.
- Entries grow with age: over 60 days the archive's log grows by 220 B per entry in the first week and 590 B in the last
  nine days. Repairs repeated long location maps; items-and-repair.md has the fix.
- With a nearly full relay budget, a tablet asked the archive 104 times for 69 B on average, one satellite round trip each.

## Mistakes in the simulator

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
