# The identity of a request

> Entries and alerts carry 110 bits of a `request_id`, for 7.75 more bytes each. A board's id derives from its request, and each write on it follows its creation.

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

That first attempt was withdrawn, since it [broke Atomic and stalled crews](../bugs/0.7/retried-board-creation.md). Notices that hid the unused one of two random ids replaced it, and left three wrong answers.

### The second attempt

The first one asked whether a visible entry touches the board, which a tablet cannot know. The second makes every entry on the board follow a *creation entry* of its tablet. A cut can then touch the board only if it has an own entry
that the log lacks, which never holds without a restore. So a new board is empty and private as before, and the rule that ends a private board already stops at such an entry.

The one write that followed no creation entry was that of a device which had only the name. The label now lists those entries, and an archive waits for one.

| for a tablet whose cut has unknown own entries | result |
|---|---|
| Show the board empty | It breaks Atomic: the first attempt. |
| Draw a random id | Rejected on paper. It stays available, but keeps the wrong answers and their notices. |
| A writer of its own for each creation, so that the cut tells | Rejected on paper. Both attempts would have one dot, or the nonce would be too short. |
| **Join the board** | Chosen. A new board of such a tablet is `joining` until an archive serves it. |

| how an archive recognizes the board | result |
|---|---|
| A marker in the id | Rejected on paper. Sixteen bits leave 24 for the hash, and fewer match too many boards of earlier releases. |
| **An update in the label** | Chosen. By the format, it takes about 14 bytes for each such board of a tablet. |

A placeholder can have been any creation entry. Joining each board of such a tablet for good would break Available, so its write-offs are part of the hash.

Derived ids are scattered, and by the format each takes about 4 bytes in a set. Relaying tablets exchange their whole directories, so 20,000 imported boards would add about 80 kB to each first meeting.
The requests of `ridgesync import` therefore keep consecutive ids. It finds its boards by name, and its items have no `request_id`.

## Left

- **The retry of a tablet that is then lost** counted twice until an archive had both commits. [Each holder now compares them](../bugs/0.7/retry-of-lost-tablet-counts-twice.md), unless it has one only trimmed or inside a snapshot.
- **A file system that returns to a later snapshot,** and a moved directory in which a file is created. A record of the lineage outside the data directory would detect both where it is on another file system. [That was built later](../bugs/0.7/lineage-misjudges-moves.md), in memory.
