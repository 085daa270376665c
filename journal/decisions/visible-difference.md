# Showing the visible difference first

> Not attempted. Half of a `reference` difference and a fifth to two fifths of an `uneven` one is merge metadata. Deferring it is the only known way to 13 s, and each known form has a cost.

## Status

**This experiment was planned for 0.6.0 and never attempted.** There is no switch, no prototype in the repository and no model check. The time went to wrong answers and to the shift change.
This entry has only an account of the bytes, and forms that were reasoned about. Figures marked *0.5.0* are from an earlier study of that release, with a codec prototype outside any session, and were not repeated.

## What could be deferred

The slowest tablet of seed 7 without restarts, in kB, from the columns of `codec_accounts`. *Heavy* is `--workload open --tablets 1000 --transactions-per-day 300`.

| | | `reference` | `uneven` | heavy |
|---|---|--:|--:|--:|
| Visible | Values and amounts | 66.5 | 517.4 | 1,045.9 |
| Partly visible | Ids and births of new items | 16.0 | 410.3 | 565.6 |
| | Which slots and fields changed | 22.9 | 43.8 | 54.0 |
| Only for merges | Stamps | 87.2 | 217.7 | 365.5 |
| | Destinations, tallies and flags | 12.6 | 48.1 | 54.4 |
| **Difference** | | **205.2** | **1,237.4** | **2,085.6** |
| | Of that, visible at most | 105.4 | 971.5 | 1,665.5 |
| Upload; its repairs | | 39.8; 15.5 | 75.7; 21.6 | 356.7; 108.4 |
| Cut | | 3.1 | 3.0 | 0.9 |

"At most" counts the ids of tasks that only pass through the boards. On `uneven` those were 176 of 379 kB (*0.5.0*). Here 14,605 of 26,010 new items first occur as a departure, and on `reference` 953 of 6,694.

Seconds below are computed: bytes / 20,000, plus two round trips of 0.7 s. They leave out CPU time. With 1.5 restarts a day the cut adds 2.4 s, unless it is deferred too.

| sent before the items show | `reference` | `uneven` | heavy |
|---|--:|--:|--:|
| Everything, as today | 14.6 | 68.3 | 129.0 |
| The upload, its repairs, the cut and the visible difference | 9.6 | at most 55.0 | at most 108.0 |
| Only the visible difference | 6.7 | at most 50.0 | at most 84.7 |

The second row keeps the meaning of *current*, and on this seed would meet both targets, 13 and 60 s, even with restarts. Both phases together were 20% and 6% longer than one difference (*0.5.0*).

## Forms

| form | gain | cost |
|---|---|---|
| An overlay of shown values, over exact slots at the old cut | The second or third row | A move must set the fields whose stamps are unknown, which changed the outcome for 0.4% of the tasks. After a cut link, about half of a crew mate's concurrent entries wait, with all that follow them (*0.5.0*). |
| Defer only the tasks that passed through, and send filters | 13 s on `uneven`, 0.2 s on `reference` (*0.5.0*) | No outcome changes. After a cut link, 85 to 99% of the entries of a mate that synced in between wait. |
| A preview: the visible difference is only for readers, and the replica stays at its old cut until the exact difference is complete | The third row, until a user sees the items. *Current* comes later than today. | See below. |
| Defer the nonces of the cut | 2.0 s with restarts | The tablet cannot decide whether a peer's dot is in its cut. With a preview it need not. |

The preview is the only form that I see in which no merge changes and no peer's entry waits, since no session knows of it. Its costs are on the side of the client:

- A write that follows a previewed read would not depend on what the user saw, and could name an item that the replica lacks. So the preview must be a separate read, which the promises do not cover, or writes must wait for it, which breaks *Available*.
- After a cut link it stays until a later meeting. It must either be durable, or the shown items go back in time at a restart.
- The exact difference must be coded against the preview, or the meeting grows by the whole preview. Resumption from another archive then needs the same preview.

It would not improve the benchmark's time until *current*. Whether a read-only preview 8 s earlier is worth a second read path is a decision about the product.

## A first step

Code the difference in two parts in `codec_accounts`, with the lexicon and the references, to replace the upper bounds above. Then extend the item model check to a link that is cut between the parts.
