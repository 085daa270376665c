# Relay data on fast links

> Bulk frames on fast links.

## Problem

A current tablet downloads 937,000 entries: 65 MB on the wire and 195 MB in its log. The targets are 1 million entries
a second on loopback, and a full 2.5 MB/s link. `fleet benchmark wifi` measures both.

## Roofline

The path has three stages, one thread each. Each has 0.94 s.

| stage | work that the present formats need | s |
|---|---|--:|
| Sender | zstd level 1, about half of its profile | 0.8 |
| Receiver's session | Decompression, then validation of every slice | 0.3 for zstd alone |
| Receiver's writer | 195 MB through SQLite's write-ahead log, at the 206 MiB/s measured for plain blobs | 0.9 |

On Wi-Fi the bytes alone take 26.3 s.

## Changes

One run each, on a 32-core EPYC virtual machine with a load of 60 to 160. CPU time varies by about 15% between
runs, so smaller differences mean nothing. Each row compares two adjacent builds without link-time optimization.

| change | what changed, before and after |
|---|---|
| `validate_slice` compared the first id with an empty slice, whose dangling pointer is slow in AVX-512 `memcmp` | Session 2.35 and 1.96 s |
| Frames copied as bytes, where postcard coded `Vec<u8>` byte by byte; one-byte varints inlined; no second budget count. Measured together. | Sender 2.58 and 2.00 s, session 1.96 and 1.50 s, writer 2.23 and 1.87 s |
| The log is read in batches of 256 KiB while the response is sent | Sender 2.55 and 2.36 s; 0.7% more bytes |
| One response that the requester interrupts, instead of one per 4 MiB | Wall time 6.5 and 5.0 s |
| Higher [allocator thresholds](tablet-memory.md) | Page faults: tablet 166,000 and 8,800, archive 144,000 and 17,000. Sender 2.61 and 2.04 s |
| SQLite keeps 4 MiB of changed pages, so it rereads fewer frames | 180,000 and about 163,000 writes |
| Checkpoints on another thread | Writer 1.63 and 1.31 s; the work only moves |
| SQLite's memory statistics off. Their mutex took 35% of an archive's CPU with 78 sessions. | No difference with 6 sessions; not measured here with more |

The regression against the [baseline](baseline.md) had two likely causes, both added after it: the 4 MiB responses, and
a `mallopt` call. Setting the mmap threshold also fixes the trim threshold at 128 KiB, so each frame's buffers went back
to the kernel.

## Result

Alternating release builds, load 10, three runs each.

| | `b39402b` | `a93fadc` |
|---|---|---|
| Loopback without the proxy, 1,000 entries/s | 202, 209, 198 | 452, 430, 453 |
| Tablet CPU, s | 4.5, 4.2, 4.2 | 3.0, 2.7, 2.8 |
| Archive CPU, s | 2.6, 2.6, 2.4 | 1.7, 1.9, 1.9 |
| `benchmark wifi` on loopback, 1,000 entries/s | | 464, 446, 499 |
| `benchmark wifi` at 2.5 MB/s | | 2.47, 2.47, 2.47 |

Loopback misses its target by half. The sender's thread limits it, with 1.5 to 1.7 s. About 0.3 s of that plans the
neighborhood's steps before the first byte, which also equals the time that the Wi-Fi link is idle.

**A wrong guess.** I took the CPU times on the loaded machine to be inflated by half, expected 700,000 entries a second,
and so did not parallelize the sender. They were the same on the quiet machine.

## Not chosen

- **Faster zstd levels.** On blocks of the log, mostly imports, `--fast=3` gains 24% in speed and adds 31% in bytes.
- **Pipelined requests.** The second request cannot exclude what the first will bring. Credits would let a fast sender
  run dry. `Interrupt` needs neither.
- **16 KiB pages.** They would save system calls, and quadruple what each local commit writes. Not measured.

## Several threads, in release 0.3

Long frames are compressed and validated in parts of at least 128 KiB on several threads (`85fd4a7`), which stay in a pool (`7bf0d55`). The sender
encodes while its last frames are written, and the receiver acknowledges while it stores (`dc49ba9`). I have no figure for each of these by
itself; release-0.3.md has their sum. **The target is still missed.**

A probe then timed each stage's thread, for 943,000 entries on an idle 32-core machine. Each stage would have to stay under 0.94 s. The ranges are
three runs, of which the third had a busy host.

| setting | meeting, s | sender | receiver's session | writer | tablet's peak, MB |
|---|---|---|---|---|--:|
| As released | 1.53 to 1.80 | 1.24 to 1.39 | 0.94 to 1.14 | 1.03 to 1.21 | 54 |
| An allocator arena for each thread | 1.49 to 1.76 | 1.23 to 1.46 | 0.93 to 1.05 | 0.94 to 1.08 | 88 |
| The writer waits for a checkpoint at 48 MiB, not 12 | 1.63 to 1.88 | 1.28 to 1.54 | 0.96 to 1.15 | 1.05 to 1.28 | 53 |
| 3 MiB of queued input and 16 MiB of changed pages, one run | 1.66 | 1.21 | 0.93 | 1.12 | 79 |
| All three | 1.66 to 2.05 | 1.18 to 1.52 | 1.04 to 1.34 | 0.93 to 1.12 | 133 |
| No disk syncs at all, as a bound, one run | 1.48 | 1.29 | 0.98 | 0.71 | 53 |

None was kept. From a profile on a loaded machine I had taken the writer for the limit. It is still the sender, which plans the neighborhood, and then reads each
frame and waits for its compression before it reads the next.

## Left

All three stages are at or above the limit, so no single change reaches it. It takes a sender that reads and compresses several frames at once, decompression on
several threads, and blocks that bypass the write-ahead log, which is a new store format. Loopback already carries 8 to 17 times the rate of the Wi-Fi link.
