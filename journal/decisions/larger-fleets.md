# A catch-up in ten times the fleet

> Bytes per transaction with 40,000 tablets.

## Problem

With 40,000 tablets, a catch-up should cost at most 1.25 times the bytes per delivered transaction. The baseline measured 1.39 over 24 hours.

## Measurement

`fleet benchmark catch-up --unshaped --tablets COUNT --hours 72 --items-per-board 20 --meeting-rate 0.01`: hours 24 to 72, summed over eight tablets,
one run each. Preparing the larger fleet, with 8.8 million transactions, took 69 minutes on a loaded machine and at least 19 GB.

| at `5aad6f8` | 4,000 | 40,000 | ratio |
|---|--:|--:|--:|
| Transactions delivered to the tablets | 182,625 | 185,727 | |
| Bytes in both directions | 1,169,446 | 1,510,553 | |
| Of those, uploaded | 46,083 | 89,531 | |
| **Bytes per delivered transaction** | 6.40 | 8.13 | **1.27** |
| The same for the download alone | 6.15 | 7.65 | 1.24 |
| Median CPU of a tablet, ms | 130 | 270 | |
| Median CPU of the archive, ms | 255 | 4,255 | |
| Peak memory of the archive, MB | 505 | 3,685 | |

That misses the target by 0.02. The two samples have different tablets, and those of the larger fleet upload twice as much, which the count of delivered
transactions leaves out. Wire version 2 took 1,788,320 B for the larger fleet.

## Wire version 4

The same prepared directories, one run each, with a trace of the messages. Release 0.2.0 gave 1,510,544 B again. The gain is from the entry and difference
models; a fleet without restarts has the same cuts as before.

| sum over eight tablets, just before `00656eb` | 4,000 | 40,000 | growth |
|---|--:|--:|--:|
| Differences | 1,043,383 | 1,077,148 | 33,765 |
| Steps, nearly all of it cuts | 24,715 | 239,682 | 214,967 |
| Uploaded entries | 40,445 | 83,735 | 43,290 |
| Whole entries downloaded, which are repairs | 31,344 | 62,278 | 30,934 |
| All bytes | 1,153,639 | 1,477,492 | 323,853 |
| **Per delivered transaction** | 6.32 | 7.96 | **1.26x** |

That still misses, by 1.4 kB per tablet. The cuts alone would give 1.18x. Most of the rest is that these eight tablets happen to upload twice as much, and cause
twice the repairs.

Preparing now takes 47 minutes (load average 35) and 17 GB. Its vector clocks have 16-bit elements, and a parent that another already includes is not joined. The
load differed from the 69-minute run's, so that is no exact comparison. Tracking dependencies is still half of the time.

## The floor

A step ends with a cut, which states how far each writer has advanced. On simulated counts of 40,000 writers with the reference's rates:

| one cut | bytes |
|---|--:|
| `encode_dot_set` | 30,176 |
| Ideal code, with each rate estimated from the receiver's cut | 29,584 |
| Ideal code, if the receiver knew the true rates | 25,579 |

So the further 36,000 writers cost 27 kB of the 35 kB that a download grows by, and the model is within 2% of its floor.
A coalesced catch-up of this size already has one step. Each gain in the payload raises the ratio.

## Options not built

- **Rounding each writer's count down** would save about a bit for each doubling of the unit, but the result is not closed under dependencies. A tablet passes its cut on to peers
  with other boards, which rely on that.
- **Advancing only the causal past of the delivered entries.** Shared boards connect the incidents, so I expect that past to include nearly every writer.
- **Predicting a writer's rate from its crew** can gain at most the 4 kB between the last two rows. The target needs 5% of the cut, and an ideal code
  gives 2%. The remainder would have to come from knowing that a crew is five consecutive devices with the lead first, which is a property of the generator.

## Release 0.3

`272a4e1` takes 1,153,648 and 1,477,240 B, which is still 1.26x. Preparing and measuring the larger fleet took 22 minutes on a quiet machine with huge pages. A causal
past is now a bit set over the entries that are still some device's parent, not a vector clock. The machines differed, so that change's own gain is not measured.
