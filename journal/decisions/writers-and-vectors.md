# Writers, stamps and the cost of vectors

> Stamps in seconds, heads of a board, a baseline per peer. Naming a cut **superseded** by set-tables.

## Problem

Each start takes a new writer id, so that a restored disk cannot reuse a dot. A vector of 4,000 writers with
32-bit nonces is about 20 kB, a sixth of the smallest catch-up's budget, and five times a reconnect's.

## Naming a cut

| option | verdict |
|---|---|
| Send the vector | 20 kB each way. Kept as the fallback. |
| Rateless IBLT or another sketch | After 8 hours nearly every writer differs, where a sketch is larger than the vector (prior work, section 3). |
| Device index and run number without the nonce, plus a checksum | Saves the nonces at first contact only, and needs a second path for restored devices. Built later, as the [summary](restart-cost.md). |
| **A baseline per peer** | Built. Both sides store the last catch-up's cut and sets, and `Hello` names them by hash. |

The sender stores the baseline before the receiver can, and keeps the previous one too, so a cut link never
leaves the receiver with one that the sender lacks. An explicit "remember this" message was rejected: it would
be the last message of a meeting, which is the one most likely to be lost.

## Stamps

Stamps have one-second resolution and a counter. The floors in the peer comparison put millisecond stamps at
39 kB of a 195 kB catch-up, and seconds at 12. Ties between concurrent writes go by value, so a moved task's
fields carry no writer.

A stamp that exceeds only the touched slots' stamps would make the counter almost always 0, but a write could then
lose against a stranded write that it causally follows through another board. The full hybrid clock stays.

## Heads of a board

A snapshot needs dots that dominate the board's entries. The holder's pending dependencies would do, but then a
joiner waits for entries on boards that it does not store. Each board therefore keeps exact heads. They gain one
dot per writer that ever touched the board, which a season of restarts makes thousands, and each join would put
them into one entry's dependencies. Above 128, the pending dependencies replace them.

## Left

Vectors never shrink. Their cost is bounded by the [writer table](writer-table.md), which also gave writer ids an ordinal.
