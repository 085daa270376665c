# Items and repair

> Slots, counters, and the repair of concurrent moves. Incarnations and hidden values **superseded** by move-rules.

move-rules.md replaces the incarnations and the hidden values of this entry.

## Problem

A board's items must be a function of the slices applied to it, a task must end on one board although no device may store
both destinations, 2 million items must fit a simulator that shares them between devices, and the catch-up codec must be able to
derive the receiver's slots from the sender's.

## Slot representation

One `Arc<[u8]>` per slot, parsed on use, in a two-level copy-on-write vector. Reference scenario: 100 B per slot on average,
plus the allocation's header and a 24 B entry in the vector. A general persistent map was not built: it needs the id a second
time as the key.

Applying an operation is bound by cache misses, not by parsing (44 to 106 ns per operation). One tablet's 24,429 operations on
about 37,000 slots, on a shared 32-core EPYC VM:

| case | ns per operation |
|---|--:|
| Entry order, a reader holds a clone of every board | 1,620 to 2,020 |
| Board by board, a reader holds a clone | 700 |
| Entry order, no clone | 630 |

The aim was 300 ns, which is missed. Half of `apply_operation`'s own samples are the load in the binary search. Keeping the first
8 bytes of the id beside the pointer took another tablet's 50,424 operations from 2,400 to 2,700 ns down to 900 to 2,000 ns
(in a 2 GB heap; the spread is the machine's load).

## Digests without hashes

The starting design keeps the set of stated digests. A slot only grows, so a digest that it has left never comes back, and one flag does the
same. The flag depends on the order of application: a `set` that loses to the moved fields makes the slot due only
if it arrives before the move. That costs at most a needless repair after a real concurrent write.

Two additions:

- A slot whose location map names no other board is never due. Without this, a delete with a concurrent `add`, or two creates,
  would write a repair that only its own board reads.
- A repair first merges the author's slots on all boards that the map reaches. Otherwise each board that the task passed through holds
  more than the payload and needs a round of its own.

## Evidence

`tests/items/repair_model.rs`: one task, 5 boards, 8 to 11 devices, up to 80 steps, any causal order, tied stamps. The oracle is the latest
location and the latest write per field over the clients' operations.

| rule | workload | executions | failures |
|---|---|--:|---|
| This one | sequential; concurrent; concurrent with re-creation | 300,000 each | none |
| Forward along the location only | concurrent | 2,000 | 308 duplicates, 8 lost edits |
| Merge any two slots that differ | sequential | 200 | 123 write although nothing conflicts |

## Incarnations

| option | result |
|---|---|
| Drop values older than the delete | Not built: a late `set` of the old item has a newer stamp, and shows on the new one. |
| A generation counter | Not built: boards count separately, so a stale higher count on one board would erase a newer item on another. |
| The create's own stamp | Two concurrent creates would not merge. Used only where other boards held the id. |
| The stamp of the delete that the creator saw, 0 for a new id | Chosen. It costs no bytes unless an id is reused. |

Wrong guesses that the model found:

1. *A create needs no repair if the creator can follow the task's moves to a delete.* A concurrent move from that last board leaves a
   duplicate (5 of 2,000 executions, together with a plain bug for boards that are not stored).
2. *A create needs no repair if its own slot says "deleted".* After a repair two boards say so, and each can create the id (1 of 300,000).
3. *Such a create can keep the delete's stamp as its incarnation.* Its repair then reached a board with a later, deleted incarnation,
   whose values replaced the new ones. The sequential model in `tests/items/transactions.rs` found this one.

Now a create whose slot names another board is unstated, and its own stamp is its incarnation. Reusing the id of a task that has moved costs one repair.

An id that is deleted on X, created on Y and moved to X meets its old fields there under the same incarnation 0. The mover sends
tombstones for them. A new incarnation would be simpler, but would drop an edit on Y that is concurrent with the move. It is still
used if X held a supply or a later incarnation, and there such an edit is lost.

## Counters

The sum of additions has 128 bits, and reads saturate. A wrapping 64-bit sum also converges, but shows two large deliveries as a
negative count.

## Repairs that grew with age

Over 60 simulated days (`fleet generate --tablets 20 --hours 1440`), the archive's log grew by 320 B per entry in days 10 to 20 and by 680 B in the
last nine. The number of repairs was steady. Each one carried every board that its task had ever been on, had a slice on each of them, and left that
whole map in each of their slots: quadratic in the task's history.

| rule | B per entry, days 10 to 20; 50 to 59 | mean tablet's log in MB, day 10; 59 | repairs |
|---|---|---|--:|
| Release (`b39402b`) | 323; 683 | 2.51; 8.64 | 5,221 |
| A repair removes its losing keys (`180dc24`) | 250; 303 | 2.28; 4.01 | 5,253 |
| **And skips the stored boards that the task only passed through** (`53293da`) | 231; 265 | 2.22; 3.54 | 5,303 |

A removed key is replaced by the winner's greater one, so the keys still lead from every board to the last location, as in a union-find structure with
path compression. Slices keep their layout, and a slot of the release shrinks at its next repair.

What still grows, per transaction of the fleet, between days 10 and 59:

| | log | boards |
|---|--:|--:|
| Tablet, with an archive | 22 B (was 102), mostly its own entries | 45 B (was 54), mostly hidden slots |
| Archive | 271 B (was 546) | 95 B (was 116) |
| Tablet, without an archive | 315 B | 45 B |

A tablet's relay data stays between 0.45 and 0.56 MB.

Wrong guesses:

1. *A slot needs only its winning key.* If a copy passes through X to Y and another copy then arrives on X, X must still name Y, or the copy there is never found.
2. *A repair can leave out the keys before the conflict's stamp.* On paper, a task that is always in conflict would inherit the oldest such stamp for ever.
3. *Keys can also go when a delete wins.* A board that then creates the id anew no longer knew of the others, and chose the wrong incarnation. A test of the documented outcome found it.

The model now also has 10 boards with up to 632 steps, slots and location maps of the release for the first two thirds of an execution, and coalesced steps from an
archive that is lost before the final repairs. 880,000 executions found no failure.

## Repairs that kept a large fleet from settling

With 4,000 tablets and two archives on real processes, 1 of 4,002 devices had settled after one closing round of visits, and 421 after two. No final
board differed, but tablets and archives still wrote repairs in the last hour. There were three causes:

| cause | change (85383b0) |
|---|---|
| A duplicate repair brought back a key that the first had settled. That counted as a change, and made the slot due again. | A settled key is no change. |
| An archive repaired conflicts in the other's history while the other's repairs were still to arrive, because the end of any tablet's response cleared the flag that defers repairs. | Replication has its own flag. |
| A slot can be due on a holder only through the order of its slices. The archive sees no reason to repair it, so each such holder did, 48 to 72 hours later. | A meeting with an archive restarts the delay. |

Together they gave 4,002 of 4,002 settled, in one run on 102 machines whose history was not kept. They were not measured apart; each has a test.

The third departs from the starting design, in which the delay runs from the conflict. Its price: a tablet whose meetings with an archive are frequent but
all too short to fetch the repair keeps showing the duplicate, where it used to repair it within 72 hours. If the archive is lost, the delay runs out as before.
