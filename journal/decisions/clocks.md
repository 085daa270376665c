# Clocks

> A wrong clock does not shift the fleet's times.

## Problem

0.3.0 added an offset to the wall clock, so that it kept ticking after a stamp from the future. The offset never fell: one wrong clock
shifted the fleet's times for good, and a corrected slow clock ran ahead by its former error, so earlier edits beat later ones.

## Options

| Option | Verdict |
|---|---|
| No offset | After one future stamp all devices count instead of telling time, until that date. |
| Registers ordered by (generation, wall time) | A slow clock that overwrites a field raises its generation, and then beats every later edit of a tablet that is offline. 0.3.0 got that right. |
| Wider stamps: (second to exceed, wall time, counter) | Exact, but 96 bits in every slot, entry and codec. |
| One order for entries and registers | Every tablet that has seen the future stamp beats every offline tablet, on all items. |
| **An operation has its own stamp while its entry's is ahead: the wall time, or just above what it overwrites** | Chosen. |

"Just above" is `Stamp::follow_at`: a position in the block of stamps that holds the overwritten one, which grows by 8 per second of wall time.
All writes that follow one future stamp share the block, so true time orders them, and nothing runs further ahead. A block is one second for leads
up to 12 days, and 32 seconds for a year.

## The case that is left

A tablet with a fast clock writes E, with the stamp F. Tablet P receives it, and tablet Q does not. With right clocks, P then writes A, and Q later writes B to the
same field. A wins if E wrote that field, or if the task has ever moved. This ends for Q's writes as soon as it has met any device that knows of F.

**E against B: no rule can be right.** Compare two histories. In the first, E's clock is a day ahead, and B is written an hour after E. In the second, both clocks are
right, and E is written 23 hours after B. Their entries are the same bytes, but the first needs B to win and the second E. Only a receiver's clock and the time of arrival differ. They are not part of the entries, so a rule
that reads them gives different values on devices with equal transactions.

**A against B: no rule that keeps one value per field can be right.** Merging two writes then selects one of them, and convergence needs that selection to be
associative and commutative, which makes it a total order. A follows E, so E < A. By the second history, B < E. So B < A.

| way around | why not |
|---|---|
| Keep every value that no other write follows, and choose the latest by wall time | It needs to know which writes A follows: a version vector per field, or the log that state transfers omit. It also keeps B's value on every holder while E wins, for each lost write in the fleet, since no device can tell that F is false. And E still beats B until A arrives. |
| B's author or an archive writes B again above F | A third tablet that saw B but not F may have overwritten it with C. The repeated B beats C, so a device shows a value that an applied write overwrote. That breaks a promise that holds for any clocks. |
| Receivers lower a stamp that is ahead of their clock | Each lowers it differently, and one with a slow clock lowers true stamps. |

**Why tasks that have moved are included.** A can follow an edit that is still on a board which P does not store. P cannot see that stamp, so it takes the entry's. With its wall
time instead, A would lose to a write that it follows. "P stores every board of the task" is not decidable, since repairs remove settled keys. "An archive has repaired
that edit" is not either, since the move can be unarchived while the edit is archived and trimmed. An exact test needs the set of tasks with future stamps in every cut's summary, which was not built.
A device that holds the entries [reads them instead](../bugs/clocks.md#fast-clock-on-other-item).

**[Leads above 12 days](../bugs/clocks.md#long-clock-error).** Two first writes above F can choose different blocks if the lead passes a power of two between them. The chance is about their distance in time divided by the
lead. To exclude it, the end of the block must not fall as the lead shrinks, so a lead of one second would jump as far as one of a year does: 32 seconds. Ordinary skew between tablets would then cause the first case all the time.

## What failed

- Positions at the very end of a block: a burst spilled into the next second every few writes, and ran away. A quarter of a second's stamps is now reserved.
- In the second in which the wall clock reaches the future stamp, a plain successor ranked below earlier writes. A test with a lead and a gap of one hour
  each found it. The clock now remembers that second.

## Cost

`fleet simulate` of `fleet generate --tablets 30 --hours 48`, with one tablet's clock wrong from the start, once each:

| Clock | Satellite bytes | Wi-Fi bytes | Metadata per transaction |
|---|--:|--:|--:|
| Right | 341,862 | 17,314,082 | 34.00 B |
| 5 minutes ahead | 341,576 | 17,301,769 | 34.07 B |
| 1 day ahead | 353,534 (+3.4%) | 18,706,197 (+8.0%) | 34.56 B |
| 1 day behind | 344,636 (+0.8%) | 17,432,515 (+0.7%) | 34.12 B |

No run had a violation. Repairs got their wall times after these runs. With right clocks an entry has one more adaptive flag.

A state transfer codes a stamp in a block as an ordinary one with a large counter. Its cost there is not measured.
