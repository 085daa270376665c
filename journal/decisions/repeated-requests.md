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

## The item of a void create

A create takes the next birth that its author knows to be free, so two copies can create two items. At first the void item stayed if anyone had edited or moved it, which doubled the task.

| option | result |
|---|---|
| Redirect every later operation on the void birth | Rejected on paper. A real create can have that birth too: a concurrent or later one, or an earlier one if the backup predates it. Its item would lose its edits. |
| Derive the birth from the request hash | Rejected on paper. Concurrent creates of one id would no longer merge. |
| Record the create's stamp in each operation | Rejected on paper. Every operation pays bytes, and the entries of 0.5.0 have none. |
| Copy the edits by a repair | Rejected on paper. Additions are not idempotent, and a later notice can change which copy counts. |
| **A notice for each entry whose causal past shows the void item** | Chosen. It costs nothing without such a retry. |

Each redirection has a dot of its own among the excluded ones, so the marks, snapshot checks and digests of void copies cover it. An archive decides all. A tablet decides if the slice
counts show that its log has every operation of that slot, so the author never shows two tasks. A delete is not redirected if its author may have seen both items: that user has probably removed the duplicate.

## A tablet with a gap

Tablets join from snapshots, so a gap is the usual state. Such a tablet waited for an archive's snapshots, and withheld its own meanwhile. That was the stall of seed 143 of `--relays-only --retries 5`:
its boards had about 120 kB each, its couriers room for 90 kB, and the only current tablet showed void copies. I had first suspected the relays.

| option | result |
|---|---|
| Invert the void operations in place | Rejected on paper. It is exact only for additions. An overwritten value or location key is not in the slot. |
| Store the earlier slots with each request | Rejected on paper. It adds a write to every commit, and a replay on one slot needs a cut. |
| **Keep the boards from before the first request** | Chosen. It is a clone in memory, and a difference at each save point. A replay of the journal takes it again. |

Seed 143 passes with it, also with a budget of 140 kB, which had left 2,988 deliveries open. Fleets without an archive now repeat requests in the simulator. Its memory and its time per save point were not measured.

## An archive with a gap

One destroyed entry on any board kept an archive from rebuilding every board. Unless a tablet's base snapshots helped, it showed each later retry for good, and joins of those boards waited (`log_gap_keeps_retry_on_archive`).

| option | result |
|---|---|
| List the gap as missing, so that the operator writes it off | It removes saved data that the boards still show. Kept only where nothing else helps: a copy is in the gap, or the boards show a written-off entry. |
| Replay only the slots whose operations are all in the log, as for lost versions | Not built. It fails for a draw from a supply whose create is in the gap. |
| **Replay the log twice, and add what the board shows beyond the first replay to the second** | Chosen. It replaces the replay of single tasks. |

A void write can have overwritten a version from the gap, and a void addition its `changed` stamp. Such a board is marked as unverified, so the entry's return or a peer's snapshot corrects it. If neither comes, the mark stays, and
a tablet that has the retry only inside a snapshot refuses that board's snapshots.

A temporary check left random entries out of each rebuild in the random histories, and compared the boards. All 27 that the rule called exact were equal byte for byte. Of 139 others, 136 had equal items.
With a third of the entries left out, the rule called only 4 of 109 exact. Its time on a large archive was not measured.

If a copy is destroyed before any device has compared the two, nothing tells a retry from another use of the id, and both count.

## A wrong clock and a restart

The proof that an own copy is the retry lasted for one run. Storing it alone would be wrong with right clocks: a backup that has the first commit can be restored after another backup has committed the retry.
So it is stored under a *lineage*, which a restart keeps and a restore does not. The node reads that from the inode number and the change time of a file. A move keeps both, so a directory that was moved back
made its first commit void. A rename sets a directory's change time but not its modification time, so a start now checks that for each directory above the file. A false alarm, as after `chmod`, only leaves the choice to the clocks.
A file that is created in the moved directory before the start hides the move.

A file system that returns to a later snapshot after an earlier one still keeps the lineage, and that is a stated limit. In one history a device commits A at 10:00, is rolled back, commits B at 9:00
by its clock, and restarts. In the other it commits B at 9:00, is rolled back, commits A at 10:00, and is rolled forward. Its files and inodes are then equal, and the first commits differ. A rule can only choose which history is wrong.
The lineage chooses the second, although its clocks are right: ranking by clocks alone would fix it, and break the first. Trusting only a lineage that a detected restore has begun would fix it for a device that
was never restored by copying, and break the first only after a rollback. That was not built.

## Requests of 0.3.0

Their entries have no hash, but their device's table has the id. An upgrade commits that table as tags, 9 bytes for each request. A notice would have stayed on all 4,000 devices.

## Wrong guesses

- The repair that undoes a delete went only to the edited board. An archive found the board with the delete when it examined all slots, so it repaired again after a restart, in 1 of 5,700 histories.
  One more such failure in 8,000 was the test's: its clock stood still, so an interrupted download deferred the repairs.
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

With redirections and base snapshots, seeds 300 to 4,299 of each test passed but for that one. The simulator's `--retries 5` passed seeds 2,000 to 2,399 of the plain campaign, `--relays-only` and `--seasons`.

## What no rule can fix

1. **A request of 0.3.0 whose device was restored before its upgrade reached a peer.** Take two histories. In one, the device commits some operations with the id `r`, is restored, and commits them with `r` again. In the other, the first commit
   has the id `s`. The restore removes the only record of that id, so every device has the same bytes in both. The first must count once, and the second twice.
2. **A retry from a slow clock, and a second restore.** A device commits copy A at 10:00, is restored, and commits B at 9:00 by its clock. A backup of that is restored. In the other history it commits B at 9:00, is backed up,
   is restored to the earlier backup, commits A at 10:00, and is restored to the later one. The entries and the last directory are equal, and the first commits differ.

An independent model tester accepted both, and rejected a third argument, which had been used for this bug:

**A retry that a tablet has only inside a snapshot.** The snapshot lacks the values and keys that the retry overwrote, so two histories that differ in those give the tablet the same bytes. It needs a device that has had them.
A new archive is one, since it refills its log from the authors. But so is a relay that has the board's whole history in its log, and a retry that only adds needs just its amounts.

## A retry inside a snapshot

The log already replaces a marked board once it covers that board. So the tablet now fetches the gap, and no rule for boards is new.

| option | result |
|---|---|
| Subtract a retry that only adds | Not built. It is a second way to change a board, and a request with one `set` still needs the history. |
| A `CatchUp` from the empty cut | Rejected on paper. It sends only up to a cut that the sender covers on the whole scope. After retention the history is with its authors, who keep their own entries for good, and none of them has a cut. |
| The whole entries of the gap | Rejected on paper. A gap has the entries of all boards, and relays keep old ones only trimmed. |
| Send only if that closes the gap | Rejected on paper. The parts of two peers would not add up. |
| **`Slices`: whatever the peer covers of these dots on these boards** | Chosen. Each frame is coverage, so nothing arrives twice unless it expires again. |

It follows the request for snapshots, which are shorter. In the test with a 20,000-letter item, the first meeting with a peer that has a part takes over 10 kB, and the next under 2 kB. A tablet without a mark sends nothing.
The request's size in a fleet of 4,000 writers was not measured.

Unverified boards and lost versions use it too. Provisional ids do not, since translation needs the whole entries of all boards, nor does a rebase. Relays do not carry expired history for a marked board, so the tablet
must meet its holders. A board whose history has lost a part keeps even a retry that only adds.

My first tests proved nothing: the peer had left the board with an unarchived head, so it still served its retained snapshot.

## Left

If the retry reaches an archive before the first commit, each tablet that has only the retry in its cut gets its next catch-up without a state transfer.
