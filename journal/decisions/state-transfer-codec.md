# The codec of state transfers, and its floor

> The codec of state transfers, and its floor.

This supersedes the difference codec of net-differences.md and the figures of catch-up-floor.md.

## Problem

A 48-hour catch-up should take at most 0.5 of Yrs's bytes on every tablet of five workloads, with medians of 0.33 on *reference* and 0.45 on *hot* and
*uneven*. Release 0.3 took 0.39, 0.55, 0.60, 1.04, and 0.64 to 1.09 on uneven workloads. **Only the reference meets 0.5, and the three medians are missed.** The new sessions also need
frames in (board, id) order that can start at any position, and one codec for catch-ups and joins. The old codec went item by item and could do neither.

Unless stated, figures are kB from `codec_accounts`, the mean of eight tablets, on the seeds of net-differences.md and seed 11 for uneven. Those tablets are offline,
upload, and get the archive's repairs. Bytes are exact. The machine's load average was 40 to 140, so times are not.

## What the slots cost

Before the move rules changed, I removed parts of the old differences and coded them with the old codec, without uploads:

| a departed slot keeps | reference | text | open | hot |
|---|--:|--:|--:|--:|
| Its values (release 0.3) | 144 | 375 | 564 | 1,325 |
| **The stamps of all fields (release 0.4)** | **143** | **335** | **492** | **661** |
| The stamps of the fields that were written on its board | 139 | 332 | 488 | 635 |
| Its latest field stamp | 139 | 332 | 488 | 616 |
| No field stamp | 132 | 325 | 480 | 560 |
| And nothing at all if the task only passed through the scope | 127 | 321 | 452 | 464 |
| And tasks that arrive from outside have no stamps of carried fields | 121 | 316 | 444 | 455 |
| What the median's target leaves for the difference, about | 124 | 335 | 460 | 570 |

The expectation that dropping departed values gives 0.36 on the reference came from an experiment that dropped their stamps too. Keeping only a slot's winning location key
gains under 0.5%.

Only rows below the second reach the targets of reference, open and hot, and each of them breaks a promise:

- **Fewer field stamps.** The model check of the move rules shows a new `b` beside an old `a` when an older copy returns (move-rules.md).
- **No slot for a task that passed through.** A concurrent, older move to that board is then shown here and hidden on every other device, until a repair arrives.
  The receiver cannot tell such a move from a first arrival. A filter that holds it back would delay transactions that are ready.
- **No stamps of carried fields.** A stranded edit must be compared with them.

One option keeps the promises, and I did not build it: such a slot could have a 48-bit hash in place of its id and birth. From the counts I estimate 10% on uneven and 3% on open, and
nothing with numbered ids. It needs slots without keys in `items`, and the sender would no longer know the order of the receiver's slots.

## Design

**Board order, with references both ways.** A departure to a later board announces the slot there. A slot on an earlier board is named by that board and an index, and then
the destination and the stamp of the move are free. Each slot inherits the fields of the item's other slots, so one symbol names what differs. Buffering whole items on the receiver
would have kept the old order, but a cut link would lose the buffer, and a position would not be a range of ids.

**Births** were new, and cost 1.8 kB with numbered ids, since the birth lies between those of the nearest ids. With random ids they cost 11 kB.

**No span.** The old time histogram needed the first and the last stamp of the whole difference. The bins now widen with their distance from one origin, so the source is read
board by board.

## Roofline

| column | reference | text | open | hot | uneven |
|---|--:|--:|--:|--:|--:|
| Values and amounts | 47.8 | 251.5 | 292.6 | 355.5 | 355.6 |
| Stamps | 57.1 | 49.2 | 59.8 | 194.6 | 147.4 |
| Ids and births of new items | 12.5 | 11.9 | 118.5 | 40.3 | 256.7 |
| Destinations and source boards | 10.1 | 8.5 | 10.9 | 43.5 | 30.5 |
| Which slots and fields, priming, tallies, framing | 13.1 | 13.2 | 13.3 | 34.8 | 26.3 |
| **Difference** | **140.6** | **334.3** | **495.1** | **668.7** | **816.5** |
| Upload | 5.1 | 19.4 | 18.7 | 17.7 | 18.3 |
| Cut | 3.1 | 3.0 | 3.0 | 0.8 | 3.0 |
| New stamps, count | 19,145 | 16,278 | 20,730 | 63,831 | 47,603 |
| New items, count | 5,367 | 4,541 | 7,148 | 22,450 | 15,434 |

These floors are estimates from the generators' distributions, not proofs:

| column | measured | floor |
|---|---|---|
| Stamps | 23 to 25 bits per distinct stamp | A second in 48 hours with nights takes 17 bits. The rest says which other slots and fields have the same stamp, for which I know no bound. |
| Random ids, open | 120.0 bits per new item, with the counts | 122 random bits, less about 3 for their order on a board |
| Numbered ids and births, reference | 18.6 bits | About 15, which would be 1.7% of the difference |
| Free text | Unchanged | 2% less, by the oracle of text-model.md |
| Structured values | Unchanged | 3% less, by catch-up-codec.md |

So a lossless codec has about 3% left in the columns with a floor, where the targets need 8 to 15% at the medians. Values and ids alone, without any stamp, are 0.42 of Yrs's bytes on open.

## What each change gains by itself

| change | gain |
|---|---|
| The new codec with births and conflicts, against the old one on the second row above | Reference 142.6 to 140.6; without uploads 137.9. Text 335.0 to 334.3; 329.8. Open 492.0 to 495.1; 492.8. |
| Joins through the same codec | 0.75, 0.70, 0.79, 0.96 and 0.94 of the shown items as JSON under zstd -19, with 9,000 to 46,000 departures included |
| In entry streams, the birth first, then the id near those born on the same or adjacent boards. It replaces the stems of two digits. | Relay data 23.3 to 19.7 B an entry with the next row; uploads 5.6 to 5.1 kB. Nothing with random ids. |
| No prior for adjacent devices and boards | Costs 0.13 B an entry of relay data, and 30 B of a difference |

A transfer that is resumed halfway takes 8.6, 12.0, 9.9, 25.3 and 52.8 kB more. Most of that is items whose first slots were in the first half.

## What failed or gained too little

- **Birth first for the ids of boards with under 64 new items,** as in entry streams. I expected 2 kB less on the reference, and got 2.0 kB more: ids fell by 2.5 kB, but births
  rose by 3.8 kB and create stamps by 0.9 kB.
- **Proofs from the receiver's upload** (`61a3536`, reverted). A tablet's own concurrent edit changes its slice count, so the sender cannot prove that it has the task's values. That
  costs 2.7 kB on the reference, and 14 kB on the text tablet with 1,254 own transactions. Reading the upload again recovered 0.7 kB and 6.6 kB, for 110 lines. It also failed a
  checksum within 1,500 random histories, probably on two writes with equal stamps.

## Result

All TCP bytes until current as a share of Yrs's, from `fleet benchmark catch-up --unshaped` on seed 207, which nothing was tuned on. One run each, at `a83c264`.

| workload | median | range | tablets above 0.5 |
|---|--:|---|--:|
| reference | 0.368 (release 0.3: 0.370) | 0.34 to 0.41 | 0 |
| text | 0.511 | 0.49 to 0.57 | 6 |
| open | 0.561 | 0.53 to 0.63 | 8 |
| hot | 0.537 | 0.52 to 0.55 | 8 |
| uneven | 0.538 | 0.49 to 0.61 | 6 |

The worst tablets are those with uploads of 40 to 125 kB. An upload has whole entries and no dictionary, while Yrs's figure has those transactions as net state.

The text model is unchanged. On two corpora that it was not tuned on, paragraphs of Perl's manuals and of crates' READMEs, it takes 0.62 and 0.59 of zstd -19 with a
dictionary, and 0.81 and 0.84 without.

## A second search for headroom

The medians need 2 to 11% less. I expected most of that from a stronger text model and from more priming. **That guess was wrong: one change gained 0.1 to 0.2%, and
the target stays missed.**

The figures are bytes of upload, cut and difference on seed 5, with frames of 4 KiB. Each cell has a tablet with about 1,300 own transactions, then one with 100 to 200:
418,296 and 231,727 B on text, 718,576 and 534,840 B on hot. They come from an instrumented copy of the codec, which is not in the repository. An empty cell was not measured.

| change, by itself | text, gain in % | hot, gain in % | result |
|---|---|---|---|
| **A location key that one of the item's earlier slots had is a flag** | 0.41, 0.07 | 0.42, 0.08 | Kept (`a1cce0d`). It keeps four keys of each item; two gave 0.25 and 0.06 on hot. |
| Oracle: priming on every text of the receiver | 1.52, 0.66 | 0.89, 0.44 | The bound for any proof of shared values. It includes the values that are sent again. |
| Segments of 4 times the frame length instead of 2 | 0.11, 0.07 | 0.13, 0.13 | Frames exceed their target by more. |
| Segments of 8 times | 0.15, 0.09 | 0.19, 0.22 | The same |
| Every primed word trains the spelling, not one in four | 0.09, 0.14 | 0.05, 0.07 | Up to four times that part of the CPU time |
| A stamp's counter, given the counters in its second on all boards | 0.03, 0.03 | 0.10, 0.11 | A hash table entry for each stamp |
| A write's stamp by its index among those of earlier boards | 0.06, 0.05 | 0.04, 0.01 | The index and the flag cost nearly the 17 bits of a new stamp. |
| The distance of near stamps, given a moving average | 0.00, 0.00 | 0.03, 0.03 | |
| The end of a new word by logistic mixing of four predictions | 0.06, 0.05 | | |
| Spelling contexts of 1 to 4 bytes instead of 0 to 3 | -0.15, -0.15 | | |
| Update exclusion in the spelling, as in PPM | -0.17, -0.19 | | |
| Shares learn from one symbol in 3 instead of 13 | 0.06, 0.02 | | |
| Shares with a four times longer window | -0.01, -0.01 | | |
| Word frequencies summed eight times as often | 0.05, 0.04 | | |
| Faster initial adaptation of all bit models | | -0.02, -0.02 | |
| Eight times as many known id numbers | | 0.03, 0.04 | |
| Eight times as many successors of a board or word | | 0.01, 0.00 | |
| No limit on priming | | 0, 0 | Priming already reads all that the sender can prove. |

With the code that was kept, the mean difference of eight tablets fell by 0.13% on text, 0.09% on open, 0.17% on hot and 0.10% on uneven. It adds 24 B for each stored key to the models.

Counters inside the models show why so little is left. On text, a new word takes 28.9 bits where its three syllables have 27.7, and a new stamp takes 17.1 to 17.5 bits where the
generator's days and nights have 17.2. The models of four uneven tablets took 11 to 21 MB, and none was replaced at the limit of 32 MiB.

I did not build these two:

- **Frames of 16 KiB.** I estimate 0.6% from the headers. But a TLS record is delivered whole, and after 4 silent seconds a tablet asks the second archive. That would happen below 4 kB/s for
  each session, instead of below 1 kB/s.
- **Hashes for ids in uploads.** Ids are 37 of the 99 kB that the open tablet with 1,252 transactions uploads, so I estimate 5% of its catch-up, and 1.5% with 200 transactions. No open tablet
  would reach 0.5.

The next table is on seed 311 with `--hours 73`, which nothing was tuned on. It has one run each, of a build of about `f037bef`, before the kept change. So its differences from seed 207 are not gains.

| workload | median | range | tablets above 0.5 |
|---|--:|---|--:|
| reference | 0.378 | 0.36 to 0.40 | 0 |
| text | 0.494 | 0.47 to 0.51 | 4 |
| open | 0.545 | 0.53 to 0.57 | 8 |
| hot | 0.548 | 0.53 to 0.56 | 8 |
| uneven | 0.516 | 0.44 to 0.54 | 6 |

With the kept change on `f2c1db0`, the eight hot tablets took 0.13% less (median 0.547), and the text tablets 110 B more in 3.3 MB (median 0.494). Other commits lie between the two builds, so neither figure
is the change's own. The median CPU time of tablet and archive was 1,160 and 1,905 ms before and 1,000 and 1,955 ms after on hot, and 660, 860, 665 and 840 ms on text, in single runs at a load average above 100.

Open, hot and uneven reach 0.5 only if less is sent: no ids or stamps for tasks that only pass through the scope. That is a change to the item rules, not to the codec
(forwarding-records.md).

## CPU

The target was half the tablet's CPU per transaction. **On the reference it doubled instead.** The median of eight tablets took 125, 140 and 150 ms with release 0.3, and 285, 300
and 240 ms in the alternating runs of `8776c0b`, at a load average of 65 to 100. The archive went from 270 to 320 ms to 415 to 470 ms. On uneven the median is 15.5 us per transaction,
in one run at a load average above 100, against the 27 us that were measured for release 0.3 on another uneven workload.

The writer thread has about half of the tablet's time, and the session's thread, which decodes, two fifths. Hashing and checking the staged transfer once, instead of for each piece, took
the median from 280 to 335 ms to these figures, in runs that did not alternate.

For reference tablet 00338, callgrind counts 377 M instructions to decode, against 298 M in release 0.3, and 112 M to apply. Slots are larger now: a departure lists its fields.
The archive takes 166 M to coalesce and 573 M to encode. Both profiles are flat. An encoder holds about 10 MB with the dictionary, by the sizes of its tables, not the 1 MB that was asked for, so sessions
encode ahead and free it.

## Left

- **Relay data at 12 B an entry.** It takes 19.7 B as whole entries of the reference, of which 5.7 B are values and 4.2 B dots, stamps and dependencies.
