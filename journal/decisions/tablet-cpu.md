# A tablet's CPU time in a catch-up, and the time beyond the link

> A tablet's CPU time in a catch-up, and the time beyond the link.

## Problem

The targets were half of release 0.3's CPU time per transaction, and at most 2.4 s beyond the bytes' link time. At `a9ed2ea` the CPU time had doubled, and the time was up to 3.0 s.
**The CPU target stays missed.**

## Roofline

Callgrind, for reference tablet 01722 with 34,000 transactions on an unshaped link, at `a9ed2ea` with link-time optimization:

| | M instructions | floor |
|---|--:|---|
| Decoding the transfer | 585 | Flat: no function has a tenth of it by itself |
| Applying it | 256 | Each slot is parsed twice, merged and written |
| The task index | 175 | A hash for each changed slot, and a comparison for each moved task |
| Checking that the transfer applies | 116 | Two checks |
| Upload, repairs, journal, TLS | 123 | |
| **Sum** | **1,255** | |

Release 0.3 decoded in 298 M and had no task index. So decoding alone exceeds the whole target: meeting it takes a format with fewer models, and so more bytes, which rank higher.
With free text, the text model has 45% of the time, and mostly waits for memory.

## What each change gains by itself

| change | gain |
|---|---|
| A complete transfer is checked before and after its boards are prepared, not for each part | It had taken 141 M instructions. Less on a shaped link, where most parts precede the last piece. |
| The task index is a hash table, sorts by hash, and passes the changed slots to the comparison | 179 to 105 M |
| `Reader` builds no error on a successful read, and parses a long varint without a branch | 35 M in decoding and applying. With link-time optimization, dropping those errors alone took 30 M. |
| A start indexes its boards without comparing them | Not measured |
| Word searches probe a table of every 16th sum first, and an encoder looks up a text's words in one loop | Not measured apart. The probes were 12% of an uneven tablet's time. |
| **The node passes up to 32 KiB of a long catch-up in one call** | 588 and 581 ms to 443 and 483 ms on a shaped link, side by side, and 1.2 kB of acknowledgements |

The instruction counts are of builds without link-time optimization.

An unshaped link hides a third of the time: 363 ms against 600 ms for one tablet. On a shaped link each frame of 4 KiB woke three threads and cost a flush, and the
models left the caches in between. Longer frames would delay the switch to a second archive (state-transfer-codec.md), so the receiver collects them instead, while they follow within 400 ms. A batch is at
most half of what has arrived and of what remains, so short windows keep their progress, and the last frame does not wait.

For the time beyond the link, a trace showed the link idle in three ways:

| idle while | change |
|---|---|
| The tablet encoded its whole upload: 110 ms for 778 transactions, under load | It sends parts that grow eightfold. |
| The archive built its dictionary and primed it, with the repairs still unsent | The repairs go first, and the dictionary is built while they travel. |
| The archive encoded a whole transfer ahead, since an advisory delivery was waiting: 850 ms under load | It sends in between. |

The second change alone made it worse, 2.62 against 2.46 s under load, since it exposed the third cause. All three gave 2.37 s.

## What failed

- **Batches only on a measured uplink** changed nothing. The archive's `LinkMeasured` waits in the socket behind the response, so the tablet learns the class at the end.
- **One frame of the upload for each write** cost 0.9 kB of 169 kB: the archive repairs after each TLS record, and so some tasks twice.
- **Writing varints without a branch** took 11 M instructions more.

The allocator and page faults are under a tenth of the profile, and mimalloc doubles a tablet's memory (codec-cpu.md), so its settings are unchanged.

## Result

`fleet benchmark --hours 72` at 20,000 B/s and 700 ms, three alternating runs on an idle 32-core AMD EPYC virtual machine. The first two tablets are of `--seed 1001`, and the third of
`--workload uneven --tablets 1000 --seed 1002`. The second commit also has other changes of this release.

| tablet | CPU at `a9ed2ea`, ms | at `89a4053` | beyond the link at `a9ed2ea`, s | at `89a4053` |
|---|---|---|---|---|
| 01722 | 570; 630; 560 | 456; 420; 431 | 2.14; 2.21; 2.16 | 1.79; 1.82; 1.82 |
| 00648 | 600; 560; 580 | 467; 405; 442 | 2.53; 2.45; 2.44 | 2.16; 2.18; 2.16 |
| 00270 | 1,480; 1,430; 1,390 | 1,053; 934; 1,000 | 1.94; 2.05; 2.02 | 1.90; 1.82; 1.86 |

That is 12 to 14 us per transaction on the reference, and 18 to 21 us on the uneven workload, where the targets are 3.5 and 13.5 us. What remains beyond two round trips is the archive's
reading and coalescing of the history, which cannot start before the upload is applied.
