# The waits between the dial and *current*

> What a tablet waits for besides its bytes, which waits of crews were removed, and why the upload and the download do not overlap.

## One tablet

From a trace of each message of the slowest `reference` tablet of seed 612, through the proxy at 700 ms, before any change. It took 17.1 s for 14.6 s of bytes.

| wait | s | |
|---|--:|---|
| TLS handshake | 0.73 | A packet link adds a round trip for TCP, which [Fast Open](tcp-options.md#fast-open) can save. |
| The upload's end travels | 0.35 | Only an overlap would hide it. |
| The archive's flush | 0.28 | Mostly a check of the whole log and the examination of all slots after a start, which [the writer](archive-writer.md) shared with each upload |
| Planning | 0.58 | 0.34 s of it read the history from the store. |
| The download's end travels | 0.35 | |
| Decoding and applying | 0.17 | |

The request is in the first flight, so there is no further round trip to remove: two are the bound without early data. The other waits are CPU time, which the work on the archive's writer and planners addresses.

Later, on an idle machine, with seed 7319 and 1.5 restarts a day:

| slowest tablet | s until current | kB | s beyond the bytes and two round trips | target, s |
|---|--:|--:|--:|--:|
| `reference`, three runs | 18.6 | 345 | -0.04 to -0.08 | 13 |
| `uneven`, one run | 81.6 | 1,569 | 1.7 | 60 |

The first is negative because the archive's cut fills the link while it plans. Both rows miss their targets by their bytes.

## Crews

| cause | change | gain by itself |
|---|---|---|
| A crew's upload exceeded the limit for entries that other crews may have delivered, so the leader waited to be asked. | A crew that stores only its own members' unarchived entries sends them in the first flight. | One round trip, seen in traces, and the upload has slot hashes. |
| A follower is current if the leader's response is dated after its own session began. A lost handshake packet made it begin later. | The start is the dial. | Not measured apart |
| An omitted repair dated the response by its stamp, which was 64 s old in 4 of 35 transfers. | The archive dates it by its latest view within the cut, and records one when a session starts. | The oldest of 47 was 4 s. |
| The leader's second archive was asked 0.1 s after the first transfer was applied, so without the crew's boards. The followers could not use that transfer, and each downloaded its own. | That request waits up to 3 s for the crew. | Not measured apart |

Before the last three, 8 of 20 crews had a follower over 3 s behind its leader, by up to 29 s. After them, none of 8 had. Each is one run at 2% loss on a busy machine.

## 500 tablets in crews

`--sessions 500 --crew-size 5 --running-archives 2 --loss-percent 2 --round-trip-ms 700,1400`, seed 7319 with restarts, three link seeds, on an idle machine with 32 cores. Each run was stopped after 48 s.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| A crew's first header: p50, p90, s | 8.5, 10.2 | 8.4, 10.1 | 8.2, 10.4 |
| Its first tablet is current | 23.6, 31.7 | 21.8, 31.1 | 20.5, 32.2 |
| Its last | 31.3, 43.9 | 29.3, 37.5 | 27.8, 45.7 |
| p99 of all tablets; the target is 25 | about 48 | 41.2 | over 48 |

- **The machine limits these runs.** They took 1,100 s of CPU, and the tablets had 16 cores. The slow leaders had their last byte after 19 to 39 s, and were current 3 to 10 s later. One tablet alone takes 0.2 s for that.
- **The link alone misses the target too.** At 1,400 ms the slow leaders' downloads took 15 to 21 s, after 4.2 s of round trips and the upload.
- **Uploads of 60 to 120 kB ran at about half the link's rate,** probably since their acknowledgements wait for the archive's flushes.
  The window of a first catch-up for uploads (`57351a9b`) failed the test of a long transfer in both directions, with 37.6 s for 30 s of data. Its gain was not measured.
- **Incomplete tablets.** Three of 100 were incomplete after 100 s in one overloaded run. The one that I traced was a leader whose relay data still arrived, at a few kB/s, since that window yields to the crew's other traffic.
  That would explain the two of the [first run on 0.5.0](shift-change-benchmark.md#first-figures), which was not repeated.

## Overlapping the upload and the download

Not built. The archive's cut already travels during the upload. For the slots it would gain the upload's time where each direction has its own rate, which is 2.4 s for the `reference` tablet above and 8 s
for the `uneven` one. Through the proxy it would gain at most the idle time between the two.

| form | why not |
|---|---|
| A transfer that is planned without the upload | The archive cannot tell which values the tablet has overwritten, so it has no dictionary. An earlier prototype took 264 and 1,358 kB without one, instead of at most 208 and 1,193. That exceeds the upload. |
| The same, with the boards at the last archived cut kept on the tablet | It needs a second durable copy of every changed slot, and gives up coding the slots against the upload. |
| Either | The upload's repairs then need a second response, and the tablet must not write them itself meanwhile. In a burst that response also has every upload since. In my traces such second responses were the tail: 12 and 14 s for two of the slowest of 20 tablets. |
