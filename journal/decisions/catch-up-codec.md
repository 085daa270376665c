# The catch-up codec

> The range coder, the dictionary, and what each model gains. The snapshot codec **superseded** by state-transfer.

## Problem

A 48-hour catch-up should take at most half the bytes of Yrs on each of eight reference tablets. Yrs needs 15 to 18 B per delivered
transaction. Varint headers and zstd (`acdcf0f`) took 45 B, 2.6 times Yrs.

Unless stated, figures are the entry stream alone, from `codec_accounts`, with all devices always connected, hours 24 to 72.

| workload | generator | figures are the mean of |
|---|---|---|
| reference | The reference generator's defaults | Tablets 00000, 00800, 01800, 02800 (the four smallest: 18,950 entries) |
| open | `--tablets 1000 --seed 7 --hours 73 --locality 0.5 --uuid-ids --free-text` | Tablets 00000 and 00801 |
| hot | `--tablets 1000 --seed 7 --hours 73 --hot-boards 10 --hot-share 0.3 --free-text --delete-share 0.02` | Three tablets (101,000 entries) |

The machine was a shared 32-core EPYC virtual machine with a load average of 5 to 170. Bytes are exact; times are not.

## Roofline

Bytes by column on the reference at `3860ccf`. The floor is the generator's own entropy for the counted draws, or the stream's empirical
entropy, where either was computed.

| column | bytes | floor |
|---|--:|--:|
| Writers | 18,270 | 17,734, without naming 1,086 of 4,000 writers |
| Sequence numbers | 4,678 | |
| Stamps | 11,471 | |
| Shapes | 11,883 | |
| Boards and destinations | 21,870 | 21,672 when the codec is told each writer's crew |
| Ranks | 16,734 | |
| New item ids | 8,851 | |
| Amounts | 5,600 | |
| Values set | 19,028 | about 19,100 |
| Values created | 4,679 | 4,577 |
| Values in moves from other boards | 20,046 | 18,765 |
| Stamps in those moves | 9,058 | about 6,700 for 3,109 ages, without their flags |
| References, priming, framing, stated counts | 531 | |
| **Total** | **152,700** | |

That is 8.1 B per entry, of which 1.8 B are metadata. A lossless stream has perhaps 2% left. The first guess, 8% from
tuning, was wrong: the first version that decoded was less than 2% larger on these four tablets.

With TLS, cuts, the upload and repairs (`fleet benchmark --unshaped`), the eight tablets took 0.56, 0.48, 0.56, 0.50, 0.56, 0.48, 0.53 and
0.49 times Yrs. **No lossless coding of every entry reaches 0.5 on all eight.** A quarter of the stream is information that Yrs does not send in this form: dots, stamps,
and the field stamps inside moves. That led to coalesced steps (coalesced-catch-up.md).

## What each idea gains by itself

Bytes added when one idea is switched off. `0d6880f` has the switches. The totals there are 153,037 and 635,008.

| idea | reference | open |
|---|--:|--:|
| Move payloads by reference | 12,263 | 18,424 |
| - to the receiver's boards, not only to the stream | 7,600 | 14,808 |
| Boards by the author's own history | 7,776 | 12,798 |
| - pooled among writers that use the same boards | 1,467 | 1,674 |
| - with a prior for adjacent device ids | 417 | 537 |
| The previous word as a context | 3,269 | 0 |
| The word before that | 936 | 0 |
| Sequence gaps from the writer's rate | 2,784 | 3,821 |
| - with `from` as the prior of that rate | 708 | 477 |
| Counts by rank, over all boards | 2,371 | 2,217 |
| Each slot's own heat | 0 | 863 |
| Coding the lowest of several ranks first | 277 | 288 |
| The second half of a move implied | 2,231 | 1,649 |
| A returning item by its hidden slot | 1,885 | 5,918 |
| - also if it left before `from` | 647 | 2,458 |
| Priming on unchanged slots | 1,526 | 18,512 |
| Create stamps from the nearest item id | 1,219 | 0 |
| Stated counts from the slot | 1,217 | 1,504 |
| Created ids as increments | 564 | 0 |
| Id prefixes by group | 421 | 0 |
| Slice count by the group's history | 255 | 362 |
| Stamp intervals by recent pace | 162 | 210 |

Measured separately:

- The dictionary as a whole: 236,948 B without it against 195,308 B, over all eight tablets. Most of what the table does not explain is items by rank.
- A step's cut from the stream's per-writer rates: 2,802 B against 3,848 B. Five cuts take 10,218 B against 11,869 B, so fewer steps matter more.
- Predicting the end of a spelled word from its position: 1.3% on the open workload.
- Predicting incarnations from the slot: 41,408 B to 1,010 B on the hot workload.
- In a coalesced step, the first board in place of the unknown author: 125,610 B to 124,860 B.

The generators draw words independently, so text was also measured on 5,000 shuffled paragraphs of comments from Rust crates (606,662 B):
123,313 B, against 164,959 for zstd -19 and 145,575 for bzip2. There the previous word gains 14,604 B, repeated phrases 3,879 and the second previous word 2,372.

## Design choices

**An exact linear mixture of counts, not bitwise logistic mixing.** A word or a board is one range-coder step instead of about twelve. Shares learned by
expectation maximization fall to zero for a context that predicts nothing, so independent words cost their entropy. Logistic mixing and PPM escapes were
not built. The range coder is our own, 64 bits wide, because the decoder has to search a mixture that is never tabulated; `constriction` was not measured.

**The dictionary proves what the receiver has.** The sender refers to a field only if its own slot has it and no later slice wrote it there. A stronger
argument from the move's stated count would also cover a task that returns to a board, but it trusts the author, and fails for merged duplicates. The price is that a
repair hides the fields it carries: tablet 01800, with 1,608 repair operations, pays an estimated 10 kB for its repairs.

## What failed or gained little

- **A seeded hash as a slot key.** XXH3 of a short id, seeded with adjacent board ids, collided in the first real stream, and the frame checksum caught it. Slots are now
  keyed per board, and a test keeps such a case.
- **The first group test** compared Dirichlet predictions and merged unrelated crews: 152 B better than no groups. A Pitman-Yor prediction and the device prior
  reached most of the gain of knowing the crews.
- **Carried stamps by reference** to the group's entries, and ages as parts of the fleet's span: 143 B and 109 B. Reverted (`d652d9a`, `2cf10d8`), then restored because snapshots
  use the same model.
- **UUIDs as bits** take 0.1% more than spelling them. They stay because they avoid 36 mixture steps per id.
- **Resetting all models at one memory limit** also forgot the writers' rates and the dictionary. Values, slots and writers now have separate limits.

## Lossy alternatives

Relative to the lossless stream, coded by this codec (`codec_accounts --all`; over all eight reference tablets, and three of each other workload).

| form | reference | open | hot |
|---|--:|--:|--:|
| Overwritten values dropped within each fifth | 0.99 | 0.97 | 0.76 |
| Overwritten values dropped | 0.98 | 0.92 | 0.74 |
| And deltas summed | 0.91 | 0.90 | 0.70 |
| And no dots | 0.81 | 0.86 | 0.66 |
| Net state without stamps, which cannot merge | 0.44 | 0.60 | 0.15 |

The first four rows keep a value that a move carries on before it is overwritten.

## Misses

These are the figures of wire version 2. text-model.md and codec-cpu.md continue from them.

- **Free text.** With every entry sent, the open workload took 0.74 to 0.81 times Yrs, against a target of 0.6. Values and UUIDs are 80% of the stream. On tablet 00338 a known
  word takes 10.4 bits, and a new one took 30.9 before the end-of-word change, where the generator spends up to 27.7.
- **Hot boards.** With every entry sent, the hot workload took 2.0 to 2.2 times Yrs. The last row above shows where the bytes are: tasks that pass through a board and values that do not last. Only
  a difference of states avoids them, and hidden slots would have to give up their fields.
- **CPU.** The budget was 2.5 microseconds per entry each way. The best times seen, under load, were 4.7 to decode and 5.2 to encode the reference, and 14 and 12 on the open workload.
  Callgrind counts 26,000 and 28,500 instructions per entry, down from 34,700 and 33,900 after learning shares from one symbol in seven, leaving out levels with
  small shares, and plain counts for values and shapes. The profile is flat, with about 60 simulated L2 misses per entry. The mixer is a quarter of decoding;
  rANS would let a decoder search one level instead of their sum.
- **One entry on a new stream** with no context takes 117 B on average and up to 239 B, mostly a move's field names and title. On a stream that has carried up to 200 entries it takes 30 B.

## Snapshots

Joining 400 busy boards at hour 72 first took 572,354 B, against 520,915 B for their shown items as JSON under zstd -19. Snapshots also carry hidden slots, and stamps.
Sharing ids and location keys between the slots of a moved item, stamps between the slots of a board, and create stamps between adjacent ids, with a larger memory limit, brought that to
514,021 B (these were measured only together). Of that, 17,595 B are the boards' heads. The eight tablets' own boards take 0.83 times their JSON. On the hot workload, the first
version took 1.4 times the JSON.

## Tests

Random concurrent histories of four devices with moves, deletes, re-creation and repairs are caught up between random cuts, in stamp order and shuffled, with unsent entries. 4,000 seeds (24,000 catch-ups) and 160,000
mutated inputs for each decoder found no failure.
