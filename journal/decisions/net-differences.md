# What a coalesced step contains

> Send each slot's net change. Its codec **superseded** by state-transfer-codec, and the values of hidden slots by move-rules.

## Problem

The first coalesced form (coalesced-catch-up.md) was a list of rewritten entries. Every move kept its payload and every overwritten update
stayed as an empty one. On free text that took 0.62 to 0.69 of Yrs's bytes, against a target of 0.6, and on hot boards 1.38.

| workload | options of `fleet generate` |
|---|---|
| text | `--hours 72 --seed 5 --free-text` |
| open | `--hours 72 --seed 2 --locality 0.3 --uuid-ids --free-text` |
| hot | `--tablets 1000 --seed 7 --hours 73 --hot-boards 10 --hot-share 0.3 --free-text --delete-share 0.02` |

## Options

The stream alone as one step, in kB, from `codec_accounts`: the mean of 8, 4, 4 and 3 tablets.

| form | reference | text | open | hot | keeps every promise |
|---|--:|--:|--:|--:|---|
| Rewritten entries (`b39402b`) | 157 | 385 | 722 | 1,521 | yes |
| **Net change of each slot** (`9181759`) | **145** | **367** | **686** | **1,323** | yes |
| The same without the values of tasks that have moved on (`bc338e9`) | 134 | 316 | 586 | 536 | no |
| Shown state without stamps | 86 | 289 | 495 | 351 | no |

The third row also has slightly better text models, which gain at most 0.6% by themselves. The release divided the hot catch-up into
several steps, and a value is left out only within its step. Steps now hold up to 32 MiB of entries instead of 2 MiB.

All TCP bytes of `fleet benchmark catch-up --unshaped` as a share of Yrs's: the median and the range of eight tablets, one run each.

| workload | target | `b39402b` | net change (`3e80d7d`) | without those values (`bc338e9`) |
|---|--:|---|---|---|
| reference | 0.5 | 0.44 (0.42 to 0.48) | 0.39 (0.36 to 0.45) | 0.36 (0.34 to 0.43) |
| text | 0.6 | 0.62 (0.58 to 0.75) | 0.57 (0.52 to 0.68) | 0.51 (0.47 to 0.59) |
| open | 0.6 | 0.69 (0.67 to 0.72) | 0.62 (0.61 to 0.65) | not measured |
| hot | 0.6 | 1.38 (1.22 to 1.45) | 1.07 (0.94 to 1.17) | not measured |

The `yrs` bench keeps one document for each writer of a board. On the hot workload I stopped it at 44 GB and 51 minutes of CPU. Yrs's bytes
for open and hot come from one document whose client id changes, in a copy of Yrs that makes that field public. On the text workload both
methods give the same bytes for all eight tablets.

## Where the bytes are

| column of the net change, kB | reference | text | open | hot |
|---|--:|--:|--:|--:|
| Values | 52 | 290 | 447 | 1,033 |
| Stamps | 56 | 46 | 77 | 186 |
| New item ids | 5 | 5 | 121 | 17 |
| Boards and destinations | 16 | 13 | 23 | 56 |
| Which slots and fields, sums, tallies, framing | 16 | 14 | 19 | 31 |

In entry order a stamp costs 5 bits, and its boards and items 15 more. Item by item the slots are nearly free, but a stamp costs about 16 bits. So the
two orders are close unless slots change many times. A stamp cannot be rounded, since an unknown concurrent write may fall in any second.
The exception is the stamp of an addition, which no merge reads.

## Why hidden slots keep their values

Three fifths of the hot catch-up are values of tasks that have left their board. Yrs drops them. Here they can be shown again:

1. A task is edited on X and moves to Y. A coalesced step gives a tablet both, without the value.
2. A crew mate that saw neither has moved the task from X to Z and back, and meets the tablet.
3. Every other holder of X now shows the task with the edit. The tablet cannot, and the mate does not have it.

| way out | result |
|---|---|
| Show the older value until a repair arrives | Not built: two devices with the same transactions differ. |
| Hold the mate's move back until a peer supplies the value | Not built: it blocks all of the mate's later transactions, and a local move cannot wait. |
| Change the rule on all devices: a move takes the older values off its source, and a task that comes back shows what its move carried, plus later writes | Built (`bc338e9`) and withdrawn (`53293da`). |
| The same, but a move takes only the values that it lists | Not built: step 3 still loses the edit, and every move grows by a list of stamps. |

The built rule was deterministic, and 440,000 executions of the repair model ended with one copy and every edit. I took its cost to be the known
delay of a stranded edit. It needed an exemption in the history checker, though, and the review of that exemption found a case that is worse. One author sets
`a` and then `b` on X, while the task goes from X to Y and back. X then shows the new `b` with the old `a`, which breaks causal order within one
item. The release shows both. Two tests in `tests/items/conflicts.rs` keep these cases, and the targets for open and hot stay missed.

## What gained little

- **References for a task that returns to its board.** The dictionary cannot prove that the receiver has fields that a later move carries. Assuming
  it for all imported values, which is not safe, gained at most 0.3%.

## Left

- A crew lead's upload is the largest other part: 66 of 501 kB on the worst text tablet.
- The archive's repairs send that tablet's own stranded values back in full, for the same reason as above. catch-up-floor.md removes that, and tries narrower rules for hidden values.
