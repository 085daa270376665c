# A catch-up in ten times the fleet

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

## The floor

A step ends with a cut, which states how far each writer has advanced. On simulated counts of 40,000 writers with the reference's rates:

| one cut | bytes |
|---|--:|
| `encode_dot_set` | 30,176 |
| Ideal code, with each rate estimated from the receiver's cut | 29,584 |
| Ideal code, if the receiver knew the true rates | 25,579 |

So the further 36,000 writers cost 27 kB of the 35 kB that a download grows by, and the model is within 2% of its floor. I did not trace the rest;
larger uploads cause more repairs. A coalesced catch-up of this size already has one step. Each gain in the payload raises the ratio.

## Options not built

- **Rounding each writer's count down** would save about a bit for each doubling of the unit, but the result is not closed under dependencies. A tablet passes its cut on to peers
  with other boards, which rely on that.
- **Advancing only the causal past of the delivered entries.** Shared boards connect the incidents, so I expect that past to include nearly every writer.
- **Predicting a writer's rate from its crew** can gain at most the 4 kB between the last two rows.
