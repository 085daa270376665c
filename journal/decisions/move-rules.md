# Forwarding addresses, births and immediate repair

> Forwarding addresses, births, immediate repair and expiry.

## Problem

An audit of 0.3.0 showed a tablet that stored every board with a draw but without its edit, and a task on two boards, for up to 72 hours. One race left
a duplicate for good, an edit was lost without an archive, and reusing an id destroyed another task. The same rules kept every departed task's values,
which were three fifths of the catch-up on hot boards (net-differences.md, catch-up-floor.md).

The starting design gave each field a forwarding address, and was model-checked without migration, slice counts or supplies.

## What a forwarding record keeps

Mean kB of a 48-hour difference, estimated with the codec of 0.3.0:

| record | reference | text | open | hot | verdict |
|---|--:|--:|--:|--:|---|
| Values, as in 0.3.0 | 144 | 375 | 564 | 1,325 | |
| **All field stamps** | **143** | **335** | **492** | **661** | Built |
| Only the stamps of writes on this board | 139 | 332 | 488 | 635 | An older copy shows a later edit `b` without the earlier `a` that a move had carried in |
| No field stamps | 132 | 325 | 480 | 560 | An older copy cannot be told from a round trip |
| No record of a task that only passed through | 127 | 321 | 452 | 464 | A concurrent arrival shows on some holders only |

The last three were rejected on paper. So were a hash of the stamps, which is as long as the 3 bytes that they take on average, and a write count per field,
which lets the loser of two concurrent writes reappear.

## Identity

The starting design used the create's stamp and writer, under which concurrent creates no longer merge. The stamp alone fails too: one import creates
`1` on two boards with one stamp. The birth is the board, the kind and a generation. A supply omits the board, so additions pay one byte.
Two live items with one id on a board are rare, so the later one gets a suffix in the slot's bytes, and readers need no second lookup.

## No migration

Old entries stay in logs, and tablets upgrade weeks apart. Dropping the values of old hidden slots would not commute with applying the old entries later.
So the new layouts are supersets: an old move lists no fields, and an old value has the address 0. Old bytes mean the same everywhere, and nothing is converted.
The price is that old items have no birth, and are joined only along location keys.

## What the model found

`tests/items/repair_model.rs` judges every device after every step, with mixed releases, reused ids, differences and expiry.

1. *An archive needs no index, since the fork's slot is due and leads to all copies.* Keys do not lead back, so a later change elsewhere missed a slot
   that was already due. The index now has every due slot.
2. *A delete's values can stay where they are.* A repair had settled that board's key, so a later move never fetched them. A repair that a delete wins now
   reopens the keys of its boards.
3. *A listed field that names the slot's own board is there already.* Not after an expiry: a stale repair showed an empty task. It is now pending.
4. *Equal slice counts prove equal slots.* An expiry lowers the count, and a late move passed as stated, which left a duplicate.
5. *Any repair that does not cover an expired slot must be answered.* Devices answered each other without end. One restatement now ends the expiry.

Guesses 3 to 5 concern the removal of slots, which is withdrawn (see "Expiry"). An audit on real nodes found two more, both in the index of a tablet's slots after an expiry: a task that had returned to the board of its create counted as
unmoved, and a repair was dropped when it started from a slot that a snapshot had omitted.

The simulator found one: xxh3 only adds its seed to a short input, so `t34` of generation 1 and `t35` of generation 0 collided in the dictionary.

## The cost of immediate repair

`fleet generate --tablets 40 --hours 36` with `--workload uneven --seed 11` (1,477 conflicts) and `--workload hot --seed 7` (2,805), simulated once each with
temporary counters. A repair here is one task in one entry. Bytes are those of all links, 97% or more on Wi-Fi. CPU is the whole simulation's on a loaded machine,
and its row for 0.3.0 also has the old sessions and checker.

| variant | uneven: repairs per conflict | MB | CPU s | hot: repairs per conflict | MB | CPU s |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | not counted | 63 | 37 | not counted | 80 | 44 |
| Immediate repair after every step | 11.6 | 122 | 77 | 9.7 | 157 | 117 |
| After a first repair, apply the rest of the download in one step | 6.9 | 97 | 63 | | | |
| **And authors leave bookkeeping to a known archive** | **5.7** | **95** | **63** | **5.5** | **124** | **87** |
| Instead, always apply a download in one step | 6.0 | 82 | 61 | | | |

The starting design's model expected 2 to 3, because it delivered a conflict together with its repair. In real sessions 99% of the immediate repairs were
written in the middle of a download whose end had the same repairs. Both sides of a meeting also repair the same conflicts at once. **So 2 to 3 is missed.**

- The rule in the repository is wider than the one in bold: an author also repairs at once for a lost move to a stored board. On uneven it took 96 MB and
  1,481 repair entries, against 1,228 in bold and 1,521 in the row above.
- The last row is cheaper, but delays every step behind any open download, also on an archive that always has one. It would need the delay per peer.
- Taking every plausible move as stated, whatever its slice count, passed a sample of the model and gained under 1%.
- A losing copy whose winner is on an unstored board is now pending (upgraded-tasks.md). Repairing it at once (10607bf) took the simulator's repairs on uneven from 1,489
  to 2,564 and the bytes from 95.6 to 97.5 MB, and broke `correctness/permanent_duplicate`, which moves such a copy. The audit's location check rejected such a copy in
  2 of 9 runs, where the winning move had the losing one in its causal past. Slots cannot tell that from concurrency.
- A derived view needs no repairs, but then a board's content depends on which other boards a device stores.

### From 7 repairs to 3.4

A trace of every repair, by task, winning key and field stamps, on the same two scenarios. A repair here includes a minimum version (upgraded-tasks.md). Each variant ran once.

| kind of repair, before | uneven | cause |
|---|--:|---|
| The first for its result | 15% | |
| Equal to one that another device wrote within 2 s | 35% | Crew mates receive the same conflict at once. |
| Equal to an older one, written during a download | 15% | The first step with a conflict was still repaired, and only the later ones waited. |
| Equal to the device's own earlier one | 27% | Others' duplicates made the slot due again, and its own repair made the device an *author*. |
| Minimum versions | 3% | |

| variant | uneven: repairs per conflict | MB | slow links, kB a day | CPU s | hot: repairs per conflict | MB | slow links, kB a day | CPU s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| a9ed2ea, without minimum versions | not counted | 99.6 | 234 | 68 | not counted | 130.6 | 1,430 | 108 |
| With them | 7.2 | 103.4 | 236 | 79 | 6.0 | 131.6 | 1,440 | 128 |
| And every download in one step (not kept) | 4.8 | 87.5 | 212 | 68 | | | | |
| Instead, only clients' operations make an author, and a leave has the authors' exception | 5.5 | 97.2 | 193 | 76 | | | | |
| **And a tablet takes back the first step that needs a repair** | **3.4** | **82.5** | **170** | **71** | **3.4** | **107.5** | **1,230** | **110** |

The CPU times include the checker and the trace, on a loaded machine, and the later rows have other changes of the same half hour. Taking a step back is a restore of the
shared state, and costs one step of at most 48 KiB twice. Unlike one step per download, it leaves a download without conflicts as it was.

Over half of what remains is crew mates that repair at once. One of them could go first, but the others would need a timer, and a meeting would report
completion over a step that is not applied. **So 2 to 3 is still missed.**

Minimum versions for losing copies add pending episodes, most of which end within their meeting: 683 on uneven (median 0.02 s, mean 3.8 h, p99 22 h), and 825 on hot (0.01 s, 9.5 min, 4.7 h).
Before them:

| pending tasks | episodes on 40 tablets | share of the tasks shown, sampled hourly | duration: median, p90, longest |
|---|--:|--:|---|
| uneven | 667 | 0.023% | 0 s, 9.9 h, 23 h |
| hot | 493 | 0.003% | 0 s, 2 s, 4.8 h |

Most end within the meeting that began them. The others wait for the tablet's next meeting.

## Expiry

The goal was that tablets drop the slots of departed and deleted items after the retention period.

| option | verdict |
|---|---|
| Tablets drop old records by themselves | The sender no longer knows the receiver's slots or counts, which the codec needs exactly. |
| One horizon per board, in the log | Does not commute with a task that returns concurrently. |
| Hold late transactions back until an archive has repaired them | Blocks all that a returning tablet wrote, for good if the archive is lost, and cannot apply to its own entries. |
| A fingerprint of each expired key | About 2 bytes per departure for ever, and false positives differ between devices. |
| An operation that subtracts the slot's tallies, after which tablets remove the slot | Built (732ded9, last in 8042cbf) and withdrawn: it gives wrong results, see below. |
| The same, once every known holder has reported a cut past the departure | Not built. A device that has joined from a peer can write before any archive has heard of it, and reports are lossy, so it only makes the fault rarer. A late copy can arrive through any board, so the gate must span all boards of the task. One silent device stops expiry until it is revoked, which fails `season/hidden_slots`. |
| A horizon per board, below which a late arrival is pending until an archive's repair | Not built. A late move has a fresh stamp, so each move would carry the horizon that its author knew. An arrival that merged with its slot before the removal must turn pending too, or holders differ. The sender must also know which slots a receiver has dropped. That changes the slice, the slot and the transfer codec together. |
| A delete key with the greatest stamp | Not built. It also beats a late create of the same birth, whose values are then lost unreported. |
| **Keep every slot, and overwrite deleted values with tombstones in a repair** | Chosen. It needs no operation, slot flag or codec path of its own. |

**Why removal failed.** A tablet without the slot cannot tell a late operation from a first arrival. If it got one before an archive did, it showed an overwritten
value, a deleted task, or a task that stayed pending for days: in 3 of 600 campaign seeds, and in about one of four real-node runs with a crew away for 9 days.
The model had missed it because it judged only the archive once slots expired. Senders and receivers also differed in removed slots, so the dictionary failed in 15 of
400 and 194 of 200 seeds, at the cost of a repeated response each. A deleted task of release 0.3 lost its values without becoming final, so a late move revived it without its edits.

**The wrong guess** was that joins need removal. The transfer codec predicts most of a forwarding record.

| bytes of the meeting, one run each | removal | tombstones |
|---|--:|--:|
| `season/hidden_slots`: join after 0, 1,000 and 10,000 departures in batches (limit 39,264) | 3,090, 3,308, 11,193 | 3,088, 4,421, 20,486 |
| Join after 2,000 departures in random order at random times, half of them deletes | 1,769 | 9,589 |
| The catch-up that expires those | 3,058 | 6,255 |

So a join pays 1.7 bytes per departure in batches and about 4 at random times, and a tablet's memory grows by one slot per departure for the life of the board.

The tombstone that makes a delete final has the delete's stamp, and counts only while no create is later. As a field it merges, travels and is coded like any other.
Each other tombstone has the lowest stamp that beats its value, so a late create keeps its own values. The model now judges every device after every step with expiry too.

## Left

- Items from before 0.4 never expire, and keep the values that their moves under those releases left behind. Their key can be shared, so no delete of one may be final.
- `TaskIndex::update` takes about 40% of a tablet's writer thread in a reference catch-up.
- Which move lost is exact only where the repairer stores the losing branch, or the losing board is read.
