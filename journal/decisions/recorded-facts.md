# Recorded facts: lost moves, suffixes, increases and runs

## Problem

Release 0.5.0 inferred several answers from the order of arrival or from the present state. Eleven cases showed wrong ones, and so did 8 of about 158,000 executions of the item model.

## Lost moves

A move out or a delete names the move that it ends. The last move to a board has lost if it is below the winner and no departure names it.

| option | verdict |
|---|---|
| A set of open arrivals and early departures in each slot | Rejected on paper. The second departure of a fork looks like an early one, so the set grows with each conflict. |
| Each slot and difference keeps the stamp of its last ended move | Not built. I estimated 2.5 B on each forwarding record of 26 B. |
| **Only a beaten move is stored, and a difference has one flag** | Built. A receiver with concurrent slices may not know which move the flag ends, and leaves the verdict to the archive. |
| Marks stay in the location map | Rejected. One key for each board made marks displace links, which took three special rules. |
| Marks are final | Wrong. While a move is written off, the one before it has no departure. So a repair can retract a mark. |
| No mark next to a written-off move | Impossible. A to B, then B to C written off, leaves the same entries as A to B beside A to C written off. |
| An archive indexes all slots of moved tasks | Not built. Indexing only deleted tasks with values fixes both cases. |

Wrong guesses, which the item model found:

- A key that a repair brings into a coalesced run is no arrival of that run. Treating it as one gave false marks, in two places.
- A retraction must take the stamp of a later key for its board. Otherwise no repair can carry it, and repairs never end.

A holder of the source alone no longer lists a lost move before a repair. It cannot tell the lower of two departures from a step towards the winner.

### Marks of earlier releases

Nine real nodes moved 300 tasks at random under an old release, upgraded, and compared their lists. Fleets of 0.3.0, 0.5.0 and 0.6.0 agreed in all runs, at least six each.

After 0.4.0, tablets lacked 29 of the archive's 188 conflicts in one run: they replay their boards from the log, and the archive had saved marks that no repair has. So an upgraded archive repeats
each mark that is not evidently from a repair, and any device retracts one that the move's destination lacks.

Two faults were left, and slots cannot show either. A slot on which a task has returned and a concurrent departure of an old release followed equals one with those moves in sequence.
And in 4 of 12 random fleets of 0.4.0, tablets listed a conflict that the archive did not: its saved slots lacked the mark of a repair in its own log.

So an archive reads its log once after its upgrade, and again for the undecided tasks when an old departure arrives late. After that, none of the 12 fleets differed.
Without the repetition of logged marks, one of the two fleets in `upgraded_archive_lacks_logged_lost_move` still does.

| option | verdict |
|---|---|
| Rewrite old departures in the log with the move that they end | Rejected on paper. Facts also tell history that an operation is new, and the boards would need a rebuild. |
| Rebuild the archive's boards from the log | Rejected on paper. Tablets with its earlier snapshots would then differ instead. |
| Mark every old forwarding record as undecided | Rejected on paper. It adds about 7 bytes to most of them, on every tablet. |
| Write only the mark | Wrong. An upgraded slot knows of no lost move, so its holder retracts the mark at once. |
| **A repair whose facts name the lost move, after which the ordinary rules mark it** | Built. |

A move is not reported if the winner's author had it in the causal past: its conflict is closed. The pass keeps each task's moves in memory, and searches the
dependencies only for a board with two arrivals whose departure was not stated. Its time and memory on a large archive are not measured.

A late departure of an old release can follow a marked move and lose itself. All devices then listed both moves (`late_released_departure_keeps_mark`), so the same pass now retracts that mark on each board that has it.
My first case passed without the fix: an author that still stores the board has applied the departure before the mark, and retracts it itself.

## The other facts

| answer | record | rejected |
|---|---|---|
| A suffix in history | One bit in each operation. Old operations get the suffix wherever the id is ambiguous. | Writing the facts only where needed: an old operation could not be told from a new one. |
| An accepted count | The number of *increases*, since no value recurs without one. Only new operations count, because upgraded slots start at 0. | The number of all additions, which would cost bits for every draw. |
| A mover's name | None. A relay that carries a mark asks for the names of the movers that it has carried. | The name in the repair: no slot has a move's author, and a repairing tablet may lack the name. |

## Cost

`codec_accounts --all` on `fleet generate --tablets 400 --seed 31`: bytes summed over eight tablets, for 0.5.0 and for `18d36832`.

| | reference | hot |
|---|---|---|
| Upload | 35,127; 35,752 | 111,843; 112,723 |
| Difference | 1,312,959; 1,315,529 | 4,110,968; 4,114,910 |
| Catch-up | 1,351,038; 1,354,233 (+0.24%) | 4,225,736; 4,230,558 (+0.11%) |
| Join | 3,179,187; 3,183,860 | 9,563,530; 9,569,604 |

By column, the operations' facts take 627 and 879 B of the uploads, and the increases 2,672 and 4,142 B of the differences. Lost moves add nothing to a difference.

One simulation of `--workload hot --uuid-ids --tablets 40 --transactions-per-day 150 --hours 72 --seed 7` has 5,917 repairs before and 6,098 after. Tasks are pending 5,622 and 7,306 times, for a mean
of 124 and 93 minutes. That commit has other changes too, and I did not separate their effects.

## The history mismatch on a reused id

It is a fault of the checker of recorded requests, which takes the birth of a task that is created and moved in one transaction from its destination. The first record was not kept. A new run of 0.5.0 with its
seed had one such mismatch, and none once the checker used the board of the create.

## The ids behind snapshots

With `--no-coalescing`, a stale tablet must still take the snapshots of a crew mate that lacks their entries. It records the gap, asks later peers for it, and lists
each id once under `earlier_transactions`.

The first version asked from the visible dots outside the gap. That vector is not causally closed, so the response ended on a cut that was not either, and peers showed it.
Fifty-two meeting tests had passed; one of 300 seeds of the model and one of 300 histories of repeated requests showed it. A gap now keeps the cut that preceded it.

[Holders](holders.md) has the runs of an archive.
