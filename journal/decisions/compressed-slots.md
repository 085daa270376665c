# Slots that stay compressed until they are used

> Boards load as zstd chunks, and a start reads no slot. Paging from disk is designed, and not built.

## Problem

Memory and start time followed the age of the boards. The targets are 48 MB and 80 ms of CPU to the first commit for a tablet on days 120 and 180, and 2 GB and 3 s for
an archive with 20 million items at any age.

All figures are from seed 1003 and the season of `measure_targets.sh`, with tablet 00000. The binaries have the `fast` profile, and the load average was 40 to 200, which
changed equal work by up to 1.5 times. A release build of the first change was no faster on tablets. The first commit is a move. Resident memory includes 25 to 28 MB of the executable.

## What a start consisted of

On day 120 the tablet has 124,000 items of 142 B and 329,000 forwarding records of 110 B: 54 MB.

| part | memory, MB | CPU |
|---|--:|---|
| Slots, each in its own allocation | about 80 | Reading, copying and page faults |
| The task index | 7 | About 30%, in a scan of every slot |
| The board mirror | 77 for a moment | About 25%: it was read whole, and verified four times |
| The writer table | 6 | 5% |

An archive spent over half of its time after the ready line, where `SlotRestoration` parsed every slot. A prepared directory has no board mirror, so `fleet benchmark tablet` measures a start
that writes one. A real start verifies it.

## Options

| option | verdict |
|---|---|
| One plain buffer for each board | Not built. The slots alone are 54 MB. |
| A mapped file | Not built. A bad sector or a truncated file is a SIGBUS. |
| Chunks that are read from the database on first use | Not built, see below. It alone meets the targets. |
| **Compressed chunks in memory** | Built. It adds no read that can fail, and a rebuild still writes all boards from memory. |

| the tablet's 54 MB, in chunks of 128 slots | MB | compress, ms | decompress, ms |
|---|--:|--:|--:|
| LZ4 | 28.4 | 95 | 17 |
| **zstd -1** | 23.6 | 143 | 49 |
| zstd 1 | 22.3 | 172 | 76 |
| zstd 3 | 21.9 | 222 | 80 |
| zstd -1 of whole boards | 22.2 | 119 | 36 |

Whole boards save 6%, but each commit would decompress, and each save point compress, all of a board. The chunk was already the unit of copy-on-write, so the change is local to `SlotList`.
I estimate 15 MB for a layout by column, which would not reach the target either.

## What had to stop reading slots

Compression alone would have gained nothing, since each of these decompresses everything at a start.

| reader | now |
|---|---|
| The task index | Each chunk stores 4 bytes for each indexed slot. A counting sort makes a table of 8 bytes per entry, which never changes. Later slots go to the old table. |
| `SlotRestoration` | A key in the store says that every slot is examined. A flush that leaves a search open removes it. |
| Provisional slots, expiry, conflicts and pending tasks | A chunk has a bit for each. |
| Base snapshots | They stay a difference from their board. Before, a start rebuilt each changed board. |
| The board mirror | Its first update has the compressed chunks, and the dots of both cuts once: 34 MB. One pass with 128 KiB verifies it. |

Bits would have sufficed for `SlotRestoration` on the benchmark, which deletes nothing. One deleted task in a chunk, or one write-off in a fleet, would have brought the whole scan back.
Hashes of 32 bits are safe only in a table without removals: with them, a removal could take another slot's entry.

## Eviction

A reader borrows `&Slot` from a view, so a chunk cannot drop its slots in place. The writer replaces it by one that has only the same compressed form, and two chunks are *the same* if they share that. So no
task, mirror or live query sees a change. The pass keeps the chunks that were used since the previous one, and the first 12 MiB of the others, or 512 MiB on an archive.

A tablet that had read all boards went from 149 to 87 MB within two maintenances. The archive with 20 million items went from 4.1 to 1.3 GB, for about 3 s of CPU.

## Results

Three runs each, or two on archives. I did not measure each row of the table above by itself, because any one of those readers cancels the others' gain.

| | memory before, MB | after | CPU to the first commit before, ms | after |
|---|--:|--:|--:|--:|
| Tablet, day 3 | 40 | 36 | 80 to 85 | 44 to 45 |
| Tablet, day 120 | 131, and a peak of 188 | **72** | 535 to 576 | **139 to 170** |
| Tablet, day 180 | 176, and a peak of 261 | **89** | 783 to 829 | **218 to 258** |
| Archive with 2 million items, day 3 | 513 | 169 | 2,800 to 3,000 | 450 |
| The same with one incident of day 120 | 705 | 247 | 3,200 to 4,200 | 630 to 710 |
| The same, day 180 | 800 | 274 | 5,100 to 5,600 | 710 to 740 |
| Archive with 20 million items and 300,000 transactions | not measured | 796 | not measured | 2,400 to 2,700 |

- **The tablet misses both targets.** On day 120 it has 46 MB of heap: 25 of chunks, 6 of the writer table, 3 of the index, and 12 of the rest. Its CPU time goes to reading 25 MB of boards and 34 MB of
  mirror, their page faults, and the writer table.
- **The young archive meets its targets, and an old one does not.** An incident adds 0.43 MB a day, where it added 1.6. With 200 incidents, day 180 extrapolates to 17 GB and about 40 s.
- Reading all extensions of the writer table side by side took day 180 to 180 to 195 ms in one series, and to 207 to 250 in another. The noise is as large as that gain.

## What it costs

| | |
|---|---|
| A commit | No measurable change: 0.84 to 0.97 ms before, and 0.78 to 1.17 after, side by side. |
| The first catch-up of day 120 after a start or an eviction | Decompression is 12% of the tablet's process and 5% of the archive's, about 0.17 s each. The tablet's total was 934 ms before and 921 after, and on day 3 379 and 453, in single runs. |
| 100 catch-ups at once, among 1,000 tablets | zstd and the stored hashes are 0.3% of the archive's CPU time, and 2 to 5% of its writer's. On tablets they are at most 5%. |
| Memory while every board is in use | Both forms: 149 MB instead of 131 on day 120, and 4.1 GB for 20 million items. |
| A store of an earlier release | Each board is loaded whole until it has changed once. |

## Wrong guesses

- **"The archive has lost its key."** Some first starts still took 10 s and 4 GB. I made a clean stop store the key too, which is useful, but was not the cause. My script listed the boards,
  and that read each one's first slot for its name.
- **"Evicted memory returns by itself."** An archive never trimmed glibc's heap. It now does when it is idle.

## Paging from disk

It would replace `CompressedChunk::frame`, whose other fields are all that a start needs. I estimate 22 MB of heap for the tablet, and 1.2 GB for the national archive on day 180. The difficulty is a read that fails,
since about 150 call sites, and the public `View`, read slots without a `Result`.

| on a failed read | why not |
|---|---|
| Return no slots, and set a flag that every output checks | A user of `View` gets a wrong answer. |
| Unwind, and catch that in each thread | It reaches the threads of an embedding application, and local reads stop being available. |
| Return errors everywhere | It is sound, but changes every reader of the core. |
| Keep each chunk in two files, and stop the node if both fail | The best of these. |

The last needs a second file with its own compaction, which must keep the chunks of old views, and rules for a full disk, a backup and a rebuild. It also needs a start that verifies everything after such a stop, or it would
loop. One copy is not enough: a running node now survives the loss of its database with its boards unchanged. That was too much to land without an independent test of its faults.

After a kill, an archive also replays up to 16 entries for each changed board, which decompresses their chunks. I did not measure that at national size.
