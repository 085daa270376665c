# Second copies come first

**Problem.** A tablet showed data before its second copy existed, and kept none of the entries that it showed. Eight open cases followed from that, or from a recovery that lacked one.

## Unarchived entries

A tablet that lost its database showed an entry that it could not pass on, and peers held back its later ones.

| where their copy goes | verdict |
|---|---|
| The mirror, every whole entry | Tried earlier: a relay's mirror grew by all its relay data. |
| The mirror, the visible unarchived ones | Not built. It is cut only above 16 MiB, the reserve grows with it, and each append is synced. |
| **The board mirror** | Chosen. They are in the update with the cut that needs them, each rewrite drops the archived ones, and no sync is added. |

This also fixed `damaged_full_tablet_with_large_custody`, since the damaged store then has no only copy. The price is that a rebuild stores those entries before the node
starts. In `board_mirror_lacks_space_for_received_data` that did not fit in 18 MB, and the store stayed in memory even with 49 MB free, because the next attempt
needed three times its size. An attempt now follows each growth of the free space.

## The update's space

Received data cannot be both shown and safe if its update does not fit. The update is written before the database commits, with zeros for its last record, and the flush is refused
if that fails. Writing all of it first could show a refused transaction after a rebuild. Encoding it twice or buffering it would cost time or memory in a large join.
A full tablet that has omitted the updates of its own commits therefore downloads nothing until they fit. It still uploads.

## A commit after the loss of both files

The mirror restores own transactions whose past is missing. The next commit must follow them.

| option | verdict |
|---|---|
| Refuse it | Tried earlier. It breaks Available. |
| Add the dependency, and put the commit in the visible cut | Tried earlier. Peers adopted a cut that was not closed. |
| The same, and offer no cut meanwhile | Not built. That cut also reaches known cuts, checkpoints and retained snapshots, which outlast the wait. |
| **Keep the commit out of the cut, and apply it to the boards** | Chosen. Every cut stays closed, and only those boards are withheld. |

The tablet itself can show its commit without the part of that past which is on the same board. Its files do not say whether there is one.
If the past is destroyed, peers hold the commit back until a write-off.

## A mirror that fails

- **Appends.** The database has committed by then, so a refusal would be false. If the append also fails in a new file, the answer is `outcome_unknown`, also to a repeated request.
- **Reads.** Bad sectors and an outage of the file look alike. Continuing lost commits, and waiting blocked every start. A recovery now renames the file and continues,
  and each start tries to merge it. Until then the tablet can show an older state, if the board mirror is outdated too.
- **`sqlite3_system_errno`** was not used for a stale `errno`: SQLite saves it for I/O errors, not for corruption. Each use of a connection clears `errno` first.
