# The identity of a request

> Entries and alerts carry 110 bits of a `request_id`, for 7.75 more bytes each. Deriving a board's id from its request was withdrawn.

## Problem

The ids `draw-7978454` and `draw-15961521` have one 48-bit hash, so [one draw voided the other](../bugs/0.7/request-hash-collision.md). By chance, 10 million equal requests of a device had such a pair with a probability of 16%.

## Options

| option | result |
|---|---|
| Keep 48 bits, and let the author refuse a second id with a known hash | Rejected on paper. A restore removes the ids that it would compare. |
| The wide identity only in whole entries | Rejected on paper. Trimmed entries would cost what they did. But a restored device must answer from a trimmed entry too, so it would either guess, or commit again and let its crew count twice. |
| A new hash of 128 bits | Rejected on paper. A retry across the upgrade needs the old hash as well, which makes 22 bytes. |
| **The old hash, and 62 bits of SHA-256** | Chosen. No index changes. Two of a billion requests collide with a probability of 4·10^-16. |

XXH3 does not resist a deliberate search, so a client that attacks its own requests faces only the 62 bits.

Bytes that a tablet received for 1,000 `set`s on 50 tasks, on a metered link between real nodes, in one run each:

| transactions with a `request_id` | 48 bits | 110 bits |
|--:|--:|--:|
| 0 | 2,615 | 2,616 |
| 100 | 3,306 | 4,084 |
| 1,000 | 8,685 | 16,504 |

A state transfer and a snapshot have no identities. A stored entry grows by 9 bytes.

## Boards

| option | result |
|---|---|
| Keep random ids, and merge or hide the second board | Rejected on paper. Clients have written on its id. |
| **Derive the id** | Chosen. An id has 40 free bits, so a million tries would find two requests with one. The device's key is therefore part of the hash. |

Deriving alone would diverge. A new board counts as empty at the visible cut, and a private one as covered by every archived entry. Both are false for a board that a replaced disk has created: an archive can write on it as soon as it has the name.
So such a board is never private, and starts as unverified unless the log and the archives' list of foreign writes show that no visible entry touches it.

**Withdrawn.** The derived ids [broke Atomic and stalled crews](../bugs/0.7/retried-board-creation.md).

## Left

- **The retry of a tablet that is then lost** counts twice until an archive has both commits. The commit "Let each holder compare the copies of a request" indexes the whole entries on a tablet's boards, and seed 530024 passes with it.
  Four tests of meetings then fail in their set-up, since a crew mate no longer shows the retry that they need. They were not rewritten, so the next commit reverts it.
- **A file system that returns to a later snapshot,** and a moved directory in which a file is created. A record of the lineage outside the data directory would detect both where it is on another file system. [That was built later](../bugs/0.7/lineage-misjudges-moves.md), in memory.
