# Release 0.3 against 0.2

Three alternating runs of each commit on a 32-core AMD EPYC virtual machine that ran nothing else, on the reference scenario: `fleet benchmark catch-up` and
`tablet` side by side for the eight tablets, then `wifi`. Each commit prepared its own directories and ran its own harness. The host was busy, as the first row shows.

| | `03b956e` | `272a4e1` |
|---|---|---|
| The virtual CPUs' wait for the host, s | 6.3; 20.7; 2.3 | 16.3; 1.4; 5.7 |
| Catch-up, median, B | 153,586; 153,586; 153,586 | 150,121; 150,123; 150,120 |
| Catch-up, largest, B | 229,100; 229,099; 229,098 | 228,554; 228,557; 228,552 |
| Catch-up, median, s | 9.37; 9.45; 9.47 | 9.20; 9.22; 9.18 |
| Catch-up, slowest, s | 13.31; 13.36; 13.29 | 13.14; 13.15; 13.12 |
| Tablet CPU, median, ms | 180; 210; 180 | 145; 150; 145 |
| Archive CPU, median, ms | 330; 325; 305 | 270; 255; 260 |
| Tablet peak memory, MB | 57.7; 56.4; 57.4 | 52.4; 52.5; 52.2 |
| Archive peak memory, MB | 747; 751; 755 | 737; 726; 750 |
| Ready, slowest tablet, ms | 65; 67; 55 | 53; 52; 55 |
| Bare fsync p99, worst tablet, ms | 3.10; 4.78; 1.97 | 0.81; 1.55; 1.54 |
| Idle commit p99, worst tablet, ms | 6.52; 10.30; 4.44 | 3.18; 3.73; 3.24 |
| Tablets whose commit p99 is within 1 ms of the fsync's | 3; 1; 4 | 5; 6; 4 |
| Commit p99 in a catch-up, worst tablet, ms | 10.5; 11.4; 6.7 | 5.4; 6.7; 7.1 |
| Slowest commit in a catch-up, ms | 32; 28; 11 | **31; 29; 39** |
| Relay data on Wi-Fi, MB | 65.67; 65.66; 65.66 | **66.79; 66.79; 66.79** |
| Relay data on Wi-Fi, s | 26.7; 26.7; 26.8 | **27.1; 27.2; 27.0** |
| The archive's CPU for it, s | 2.85; 2.67; 3.03 | **3.62; 3.26; 3.35** |
| Relay data on loopback, thousand entries/s | 412; 393; 378 | **291**; 610; 413 |

The catch-up's bytes, time, CPU and tablet memory improve beyond the ranges. These do not:

- **Loopback.** These runs show no gain. The new figures follow the host's load, and the old ones do not. On another machine the new code gave 524,000 to
  616,000 (relay-throughput.md).
- **Wi-Fi is worse,** by 1.7% of the bytes and about a fifth of the archive's CPU. The likely cause is that long frames are compressed in parts. Those on Wi-Fi were meant
  to stay whole, but its bytes grew as much as loopback's. I did not isolate it. Splitting should depend on whether the link or the sender is the limit.
- **Idle commits.** The bare fsync was slower in the old commit's runs too, so that row proves little.

## The other features

`fleet benchmark features` is new, and docs/performance.md has its table. The worst gap was `import`: 2.1 million items take 20 to 30 s, and reading them takes 1 s.
The single writer thread limits it, and both processes spent much of their time in the allocator. Two alternating runs each, at a load average of about 55:

| change | before | after |
|---|---|---|
| A commit's operations are freed by the caller, not by the writer thread (`f09d54e`). 500,000 items into an archive: the writer's CPU, s | 3.18; 3.15 | 2.45; 2.06 |
| The same, wall time, s | 6.7; 6.6 | 6.1; 4.8 |
| The command uses mimalloc (`272a4e1`). Import of 2.1 million items, s | 24.2; 21.9 | 20.0; 17.3 |
| The same, export as CSV, s | 7.8; 7.7 | 6.9; 4.7 |

I did not measure what mimalloc costs those commands in memory. Turning off glibc's fast bins gained 5% of an import in one run, and nothing of a tablet's memory.

Left:

- The same 500,000 items take 13 s on a tablet, whose threads share one allocator arena to save memory. It also rebuilds its board filter for each new board, which is
  quadratic: about 4 s of CPU for 20,000 boards. A tablet's usual boards import in 1 s.
- Joining all boards on loopback is limited by the snapshot models, at 1.7 MB/s with both sides busy.
- Commands load the whole board directory, since they print names.
