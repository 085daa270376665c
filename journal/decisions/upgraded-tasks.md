# Tasks without a birth, and losing copies

> Minimum versions keep an outdated copy pending where its slots must not be joined.

Release 0.6.0 replaces the successors and refutations below by [translation](translated-births.md).

## Problem

The audit (promise-audit.md, findings 38, 43 and 44) counted 705 reads in one set of upgrade campaigns in which a task of 0.3.0 showed twice or without an applied
edit, and 79 with a copy that a later move had beaten. Each time a board of the conflict was not stored. After an upgrade every task is such a task.

## What a device can know

A tablet stores P and Q, and each has a task `1` that arrived from a board which it does not store. Either one task was moved twice concurrently, or one
import created `1` on two boards and both moved. If the import gave both the same values, the tablet's directory is the same in both cases: archived entries
are trimmed to its boards. One case needs one copy and the other needs two, so no rule that decides is right in both.

| option | verdict |
|---|---|
| Join all slots with one id | Destroys one of two unrelated items. |
| Join those with one id and create stamp, unless two values of the create differ | One import gives all its rows one stamp. Once one title is edited nothing contradicts, and the join destroys the other task. |
| The same, after an archive has marked all such twins | A tablet upgrades offline, and must decide at its first start. |
| Give a task a birth at its first move under 0.4 | A concurrent move under 0.3.0 gives it a second birth on another board, and nothing joins two births. |
| Withhold the copy in a derived view | Devices with equal transactions differ, and a wrong suspicion never ends. |
| **Write a minimum version into the outdated copy's slot** | Chosen. It removes nothing, so a wrong one can be voided. |

A minimum version is an absent register with a reserved name, so it merges, travels in differences and makes the copy pending without any new format.
A true one ends by itself, since the repair brings that version. One that is left on an archive, which has repaired everything, came from an unrelated item. The
archive then writes a tombstone that names that board, and a *lineage*, by which tablets tell the two tasks apart after later moves.

Most namesakes never get one: their creates differ in stamp, in a value, or in a board that the device stores.

The same register solves finding 43. Hiding a losing copy (10607bf) broke `correctness/permanent_duplicate`, which moves it. A pending copy can be moved.

## What the model and the traces found

1. *A lineage can void all minimum versions up to its stamp.* That also voided a true one with an older stamp (seed 4294967378 of the twins' workload).
   A minimum version now names its source, and only those from a refuted source are void.
2. Seed 4294969987 lost an edit for good, also on a device that stored every board. A repair of 0.3.0 in which a delete won had left the key of the delete's board settled, so
   a later move never led back to an edit there. 0.3.0 made that slot due, and 0.4 did not. It does again, for items without a birth.
3. One round repaired one item per id, and a step had four rounds. So of twenty boards with a stranded edit of their own `1`, sixteen showed the old value.
4. Finding 44 was the view that a node publishes at its start. It was the migrated state, which the first flush then repaired. That flush now comes first. If it fails on
   a full disk, reads get its boards from memory (finding 49).
5. A task could move into the slot that its twin had left, and the two merged. The mover now applies the same test for different creates.
6. A move to such a slot was a delete and a create, which lost a concurrent edit, and two of those merged on their destination. It now moves a *successor*, whose birth
   names the source board, and the deleted slot passes later edits on to it.
7. At first a successor and a concurrent ordinary move both stayed, silently (audit finding 48). The successor's delete is now repeated above that move. A final delete in the
   slot would also have destroyed an unrelated item that a device on 0.3.0 moves there.
8. *The mark of a merge can be an ordinary tombstone.* Whether a device sets it depends on the order. A repair listed it, and the task stayed pending for good on the devices
   without it (`two-archives` from 0.3.0, seed 32). No operation lists it now, and the model has a workload with reused ids across the upgrade.
9. Two concurrent moves from different boards each made a successor, and both stayed (finding 51). A device that stores both old slots now deletes the successor of the
   higher board, and passes its edits on. The choice ignores stamps, so that every device that sees any two successors agrees.

The model judges tasks without a birth on every device now, and has a workload with two twins.

## Left

Two items without a birth that concurrent moves take to one board share a slot, and merge. Separate slots need the create stamp in the key, which the edits of 0.3.0
do not carry, and routing by the slot's own stamp depends on the order of arrival. The merge is now reported as a conflict.
