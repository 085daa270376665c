# How far a lossless catch-up can shrink

> How far a lossless catch-up can shrink. **Superseded** by state-transfer-codec.

## Problem

Release 0.2 missed the target of 0.6 of Yrs's bytes on the three workloads of net-differences.md: *text* on one tablet (0.66), *open* on five
(up to 0.64), and *hot* on all (median 1.05). **All three are still missed.** This entry has the reasons, and the 0.2 to 4% that could be gained.

## Roofline

I recorded the inputs of the encoders in real sessions of `fleet benchmark catch-up`, and replayed them against each variant. Unlike
`codec_accounts`, that includes the upload and its repairs. The mean of eight tablets at `cc79ca1`, in kB:

| column | reference | text | open | hot |
|---|--:|--:|--:|--:|
| Values | 51 | 288 | 361 | 1,022 |
| Stamps | 55 | 47 | 64 | 189 |
| New item ids | 5 | 5 | 99 | 17 |
| Boards and destinations | 16 | 13 | 19 | 59 |
| The rest of the difference | 16 | 15 | 16 | 37 |
| Repairs of the upload | 2 | 3 | 2 | 5 |
| Upload | 5 | 20 | 18 | 18 |
| **The target** | 202 | 431 | 576 | 789 |

On hot the values alone exceed the target by 30%. On open a known word takes 11.07 bits, where the generator's distribution gives about 10.98, and a
new word's spelling 28.7 bits against 27.7. So a perfect text model would gain about 1% of the catch-up.

## Leaving values out

Only this can reach the target. Tablet 00338, or 00084 on hot, in kB:

| left out of the slots that end hidden | text | open | hot | what shows them again |
|---|--:|--:|--:|---|
| Nothing | 376 | 587 | 1,411 | |
| The values of deleted tasks | 376 | 587 | 1,401 | A concurrent move that beats the delete and returns |
| The values of the create | 370 | 571 | 1,272 | A concurrent create of the same id |
| The values that a move carried in | 361 | 555 | 1,184 | A concurrent move of an older copy to the same board |
| All values | 327 | 503 | 659 | Any of these |
| **The target** | 417 | 596 | 926 | |

Each case is a test in `tests/items/conflicts.rs`, which fails when a difference lacks the hidden values. I built none of these rules.

- That the origin slot still has a carried value does not help, since the receiver need not store that board. A task gets `a` on X, moves to Y, gets `b` there
  and leaves. A copy from before `a` then arrives on Y. Without the carried `a`, Y shows the new `b` with the old `a`.
- The values of the create are the only ones that every copy carries, so that rule is exact while ids are unique. Clients choose the ids, though, and two
  creates of one id are documented to merge. It would leave hot at 0.82.
- In general, any device that has not seen a write can still commit a slice that shows the slot without carrying that write. The sender cannot know that there is
  no such device, and the receiver must then show the value with no peer to ask.

So hot boards need another merge rule, under which an edit belongs to one stay of a task on a board and otherwise waits for a repair. That changes documented
outcomes, the slot format and the history checker. It is a decision about the product, not about the codec.

## What each change gains by itself

| change | gain |
|---|---|
| The archive derives the dictionary from its state at the start of the session plus the upload. A repair rewrites all fields, so the state after it proved none of them. | Text, tablet 00000: 486.5 to 470.9 kB, of which repairs 21.9 to 10.6 |
| A repair is coded on the copy whose slot has the most of its payload, not on the first board | 0 by itself; with the first change, 10.6 to 9.6 kB |
| The first four digits of a hexadecimal id are one number, coded as an increment | Open: 1.9 kB of 590. A join with UUIDs: 0.7%. |
| A board's stamps are sorted, so that an index covers only those between the bounds | Hot: 5.0 kB of 1,418, with the faster text paths of codec-cpu.md. Reference: about 0.3 kB. |
| Priming names a changed slot's texts by one symbol, and models hidden slots apart | 0.4 to 0.6 kB with free text |

## What gained too little

Bytes gained, of 148 kB, 587 kB and 1,411 kB. None of these is in the repository.

| option | reference | open | hot |
|---|--:|--:|--:|
| Three lists of stamps for each board: writes, departures, arrivals | 115 | 133 | 556 |
| The time between a stamp's bounds as the context of its distance | 31 | 36 | 511 |
| The item's previous pace as that context | -17 | -9 | -94 |
| A flag for whether a write precedes the arrival | 33 | 80 | 257 |
| Training the spelling on every primed word | 0 | 320 | |
| Mixture weights with a 4 times longer window, or an 8 times lower floor | under 10 | under 0 | |
| The count of vowel groups as the context of a word's end | 15 | 1,352 | |

The last gains 19 B of 150 kB on English prose, so it models the generator. I had expected 10% of the hot stamps from better contexts, and got 3%.

## Result

All TCP bytes as a share of Yrs's: the median and the range of eight tablets, one run each. The new build also has the smaller cuts of writers-and-vectors.md, about 0.5 kB.

| workload | release 0.2 | now | tablets above the target | now, on a new seed (41, 42, 43) |
|---|---|---|--:|---|
| reference | 0.39 (0.36 to 0.45) | 0.39 (0.36 to 0.43) | 0 | |
| text | 0.55 (0.51 to 0.66) | 0.55 (0.51 to 0.64) | 1 | 0.55 (0.52 to 0.63), 1 above |
| open | 0.61 (0.60 to 0.64) | 0.60 (0.59 to 0.63) | 5 | 0.62 (0.59 to 0.64), 6 above |
| hot | 1.05 (0.92 to 1.14) | 1.04 (0.92 to 1.12) | 8 | 1.03 (0.96 to 1.16), 8 above |

The `yrs` bench now writes each author's update itself, and one document applies them. On hot it takes 101 s and 0.8 GB instead of over 44 GB. Its bytes
are within 0.03% of the earlier methods' on text and on hot.

## Left

A dictionary for the upload. The archive lacks the values that were overwritten since the tablet's last meeting, so it would first have to name the shared
ones, which takes a round trip. From the columns I estimate 22 to 27 kB for the largest uploads. That would leave those tablets at 0.60 to 0.61, and the round trip
costs the time of 14 kB. I did not build it.
