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

### The second attempt

The first one asked whether a visible entry touches the board, which a tablet cannot know. Commit `67c5fb52` made every entry on the board follow a *creation entry* of its tablet: the label listed those entries, and an archive waited for one.
A cut can then touch the board only if it has an own entry that the log lacks. A tablet in that state joined the board, and every other showed it empty and private. Write-offs of own entries changed the hash, and imports kept consecutive ids.

It passed the three open cases 20 times each, the three cases of the first attempt, and 600 random histories with a check of Atomic. A tester then found these faults on real nodes. I had foreseen all four, and had taken them for costs.

| case in `progress/` | fault |
|---|---|
| `scattered_board_ids_fill_windows` | The console gives every board a `request_id`. With 20,000 derived ids, the directory took 70 kB for each new peer, in place of 1.5 kB. |
| `scattered_board_ids_block_crew_mate` | 400 such ids exceeded the 1 KiB for the list of foreign writes, so a crew mate's edits stalled. |
| `restored_tablet_cannot_write_on_new_board` | A tablet whose cut had unknown own entries joined each new board, which broke Available. |
| `name_outlives_creation_entry` | A name spread without its creation entry, which a restore removed. A join of that board never ended. |

A variant derived at most 64 ids on each device, drew a random id in place of the join, and let the list of foreign writes name a whole creator. It passed the second and third case. It was dropped: it needs the notices of duplicates as well,
keeps the fourth fault, and by the format 4,000 tablets that each create five boards in one run would have about four times the directory.

**Withdrawn.** An id that is a function of its request cannot be consecutive with the others. A third attempt first needs sets of boards whose cost does not depend on that, such as directories that peers compare by digests.

### Comparing duplicate boards as equal

A request that names the id of a repeated creation [counts twice](../bugs/0.7/retry-on-duplicate-board-draws-twice.md). Commit `2ccfa3c4` gave the boards of a `DuplicateBoards` notice one id in `is_same_request`, so the retry became void.
That passed the case, and did not change `safety/both_boards_of_repeated_creation_get_writes`. Each row ran once on real nodes, with a draw of 3 from 40 in the request. The source had 34 without the change, and 37 with it.

| request | then, on the second board | without the change | with it |
|---|---|---|---|
| Moves a task to the new board | Nothing | The task is on the board of the later move. | It is on the first board, whose id the restored client does not have. |
| The same | An edit, a move or a delete, and all meet an archive | They count. | They count. |
| The same | An edit, and only the crew meets | The tablet shows the edit. | **No device shows it.** The second board is empty, and a holder of the first has the old value. The edit returns once a device stores both boards. |
| Creates a task there | An edit | Each board has the task. | The same |
| Creates a supply of 3 there | A draw of 1 | The boards have 3 and 2. | They have 3 and **-1**, also on the archive. |

I had expected the task's edit to be lost for good. The repair of orphans saves it, but a tablet that knows of an archive leaves that to the archive. A supply cannot follow: a `Redirection` changes an operation's birth, and never its board.

**Withdrawn.** A void copy is harmless only if the copy that counts has put the same items where the client looks for them. Three variants were rejected on paper:

| variant | why not |
|---|---|
| Only the destinations of moves compare as equal | It avoids the last row. It keeps the first and the third, and a request that creates an item still draws twice. |
| The later copy counts | The client keeps its task, but the same rows then hit the holders of the first board, and the retry overwrites later edits. |
| Only the retry's additions are void | No item vanishes. But a transfer to a new supply then gives 37 + 3 + 3, the retry still overwrites edits, and a partly void entry is a new kind of exclusion in snapshots, write-offs and the history. |

An exact fix must make the two boards one, so the two open cases have one cause.

## Left

- **The retry of a tablet that is then lost** counted twice until an archive had both commits. [Each holder now compares them](../bugs/0.7/retry-of-lost-tablet-counts-twice.md), unless it has one only trimmed or inside a snapshot.
- **A file system that returns to a later snapshot,** and a moved directory in which a file is created. A record of the lineage outside the data directory would detect both where it is on another file system. [That was built later](../bugs/0.7/lineage-misjudges-moves.md), in memory.
