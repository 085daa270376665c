# Repeated requests: exclude the duplicate

## Problem

A restored tablet cannot tell a retry from a new request, so it commits again. Release 0.5.0 undid the second commit with new writes: compensations
for additions, and write-backs for values. Those conflicted in turn. After [many fixes](../bugs/retries.md), 13 cases were open, and five repeated
requests that a crew mate's edits had followed changed the boards in 12 of 25 histories on real nodes.

## Options

| option | result |
|---|---|
| Prevent the second commit | A rolled-back directory equals one that crashed before the request. Refusing breaks Available. |
| Low stamps after a restore | New edits would lose. |
| More rules for write-backs | 1,390 lines, and each fix had added open cases. |
| Write the duplicate off | Every device replaces all boards, and the choice of the copy is final before the proof arrives. |
| The notice as an entry in the log | A state transfer or a trimmed step would hide it from the holders of a third board, to which a move has copied a void value. |
| **Compute the boards without it** | Chosen, in about 1,050 lines. [The manual](../../docs/reference/repeated-requests.md) has the rule. |

## Choices within the rule

- **No digest of the request body in the entry.** The plan had 32 bits. A first commit under 0.5.0 and its retry under 0.6.0 must match too, so the
  comparison of operations is needed anyway, and it is now the only one. Its price is that it must ignore what depends on the state: births, the source of a moved task,
  fingerprints and suffixes. The last was missing at first. In 2 of 7,500 random histories, `a~16644ae7` named a task with a suffix once, and one with that literal id once.
- **Exemptions are tags in the entry's header,** not part of each operation. Slices, slots and their codec models did not change. An entry with one is sent raw.
- **Only affected boards are replaced:** those of the copies, and those with a slot of their items. A copy that is void on arrival needs no replacement. Otherwise one
  duplicate would cost 4,000 tablets all their boards.
- **An index finds copies,** with one row for each request. Scanning a device's entries at each upload is linear in a dispatcher's whole history, and a map in memory
  needs a pass over the log at each start. The row outlives a damaged entry, so a gap only delays the notice. Its cost for an archive's ingest was not measured.
- **The corrections of 0.5.0 are void with their copy.** The plan was to leave corrected copies alone. But an archive is upgraded first, and cannot know of a compensation that is
  still on a tablet, so that copy would be undone twice. Any holder now adds a correction to the notice. A correction also proves which copy was the retry, so its effect stays.
  A write-back that stayed would beat an unsent edit for good, since nothing corrects it any more.
- **A notice of a large transaction lists births in place of ids.** Notices precede all entries, so 10,000 ids could block a short window for good. Filtering too much only causes a repair.
- **Edits of an item that a void copy has created are not redirected** to the first commit's item. That birth can also belong to another create, and a trimmed entry does not say which one its author saw.
  The item stays, with its initial values. Without those, the first version left a moved task with no fields at all.

## Wrong guesses

- A minimum version of a location seemed to derive from the later key. It derives from the copy's own, so one that a void move had caused kept its task
  pending for good, in 2 of 300 histories. The reduced model had no minimum versions. Each one that a void stamp can have caused is now removed.
- Filtering every operation on a void copy's item seemed harmless. It removed the stated counts of the item's whole past. Only entries with a greater stamp are filtered now.
- Once trimmed entries kept their request hash, four cases failed in their set-up and ten others passed without any second commit. They now restore the tablet from snapshots.

## Checks

`tests/meetings/repeated_requests/random_histories.rs` has five devices, short meetings, state transfers, evictions and joins, and no archive in a quarter of its seeds.

| test | seeds | failures |
|---|--:|--:|
| Five repeated requests that edits have followed change no item or conflict | 9,000 | 0 |
| Edits and moves follow the retries; each task has the latest writes of the first commits | 9,000 | 2: an archive repairs once more after a restart |
| The same with equal stamps and wrong clocks | 9,000 | 0 |

Those runs had no gateway, uplink or expiry yet. With them, 1,500 seeds of each test passed. Of 16 broken variants of the rule, those tests caught 10, and directed tests were added for
four more. None catches a void address or a stated count that stays.

The simulator's `--retries 5` passes 150 seeds each of the plain campaign and of `--seasons`. With `--relays-only`, seed 143 of 150 leaves three stale tablets without a rebase. Two of them
exclude the right copies, and both couriers are still joining a board, so it may be a stall of relays. Its cause was not found.

## Left

- With a wrong clock and no proof, the later copy can count. Both orders leave equal entries.
- A tablet without the history of the affected boards shows a duplicate until a peer has snapshots without it. Release 0.5.0 corrected a draw sooner.
  If every archive is gone for good, that never happens. The simulator's fleets without an archive are in that state, since their tablets start from snapshots, so they repeat no request.
- If the retry reaches an archive before the first commit, each tablet that has only the retry in its cut gets its next catch-up without a state transfer.
