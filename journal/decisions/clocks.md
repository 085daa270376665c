# Clocks

> A wrong clock does not shift the fleet's times, and a stamp is a list of times.

## Lists of times (0.6.0)

0.5.0 packed "above the future stamp F, written at w" into a 24-bit counter. Seven open cases came from that, or from not knowing a moved task's stamps on other boards.
A write at w now keeps the overwritten stamp's elements that are ahead of w, and appends w. Entry stamps keep one element, and only count while they are ahead.

| Representation | Verdict. Only the chosen one was built. |
|---|---|
| A second type for versions | It would keep entries at 8 bytes, but renames most of `items` and `codec`. |
| A handle into an interned table | 8 bytes, but global state that grows with each write after a wrong clock. |
| Two fixed elements | Fails in 4 of 4,000 model histories. |
| **One element, and 128 bits of prefix-coded further ones** | 24 bytes, `Copy`, and a derived order. It holds three further elements at distances of decades, and five at a day. A full stamp merges its last two. |

**Bounds for moved tasks.** Every session states the greatest archived stamp of each task that is ahead of either clock, and one floor for the rest, before it names archived
entries. Unarchived entries are whole, so a commit reads those itself. The floor is sent with right clocks too: otherwise a fast crew mate whose past is omitted would date
all moved tasks. Rows cannot resume, so 128 come first, more in proportion to the session's bytes, and up to 4,096 before `Synced`.

**What failed.**

- The receiver applied the bounds to the `archived` set of each step. A step without entries repeats its whole cut there, so unarchived writes counted as bounded, and a write
  lost to its causal past. The meeting tests passed. The upgrade audits, simulator seed 7009 and 1 of 13,000 model seeds showed it.
- "Released stamps keep their order" is not enough. An unsent edit of 0.4.0 has a position in a block, above every (F, w). `migration/future_stamps.rs` therefore keeps the position
  formula for the stamps from before an upgrade. Its first version left out the step to the next block, and misordered 4 of 16 edits. Renames and closings do not use it.
- Stamps are now dense: (F, w) lies between F and its successor. Expiry addresses and minimum versions had assumed that nothing does.

**Left.** A tablet [may lack bounds after its upgrade](#between-an-upgrade-and-the-first-bounds).
History sorted concurrent changes by time only within a page, [until 0.7.0](../bugs/0.7/history-pages-misorder-changes.md).

**Cost.** `fleet benchmark --seed 2029 --tablets 200 --hours 72 --tablet tablet-00000 --unshaped catch-up tablet`, development builds, twice each. The second
row has all changes of 0.6.0 up to that commit. The share of the stamps was not isolated. A slot without a wrong clock has the same stamp bytes as before.

| Commit | Catch-up, B | Boards, MB resident | Tablet peak, MB | Archive peak, MB |
|---|--:|--:|--:|--:|
| 0.5.0 | 147,442; 147,438 | 9.42; 9.26 | 53.7; 53.1 | 71.4; 73.5 |
| `cb490238` | 147,999; 148,001 | 9.72; 9.97 | 58.8; 59.4 | 79.2; 79.2 |

### Between an upgrade and the first bounds

A tablet has a fast clock's transaction E from an earlier release. It is upgraded, and writes A to a moved task before any archive has sent it bounds. Another tablet later writes B.

| What the tablet has | Rule |
|---|---|
| Each entry that is ahead, whole | It walks back through them, as 0.5.0 did. Exact. |
| A repaired cut from 0.5.0, and the rest whole | The upgrade keeps that cut. Exact for tasks with a birth that no other device has moved since. |
| E trimmed by 0.4.0, or in an interrupted catch-up from 0.5.0 | A takes E's date, and beats B. |

**The attempt.** The earlier argument covered only interrupted catch-ups, and a store of 0.4.0 has evidence of a complete one: the meeting, the session's baseline, and an age. I took the cut
of an age as repaired if the age's entry count equals the cut's size. `fast_clock_before_first_upgraded_meeting` passed. But this history on real nodes of 0.4.0 then lost an edit:

1. E also sets the titles of 513 tasks on the board that they have left. The archive writes 9 repair entries, and E's author is cut off before it stores them.
2. Another tablet uploads 8 entries and is cut off too. A third, 2,100 entries behind, stalls in a download that has claimed the 9 repairs.
3. The tablet has a complete, direct meeting. The archive defers the claimed repairs. The age's count is one below the archive's size after the flush of the repairs: 2,111, like the cut.

With E's writes on the other board left out, the tablet gets the same entry, the same cut and the same count. The age's time is earlier in the first history, as it is from an archive with a slower clock.

**So no rule is right in both.** A follows E, so in the first history it must exceed E's stamp. In the second it must stay below B, which is below that stamp. The tablet's store is the same. This assumes that a field is one
value with one stamp, and that an entry never changes. Causal order ranks above the order of clocks, so A takes the high stamp. `upgraded_edit_beats_trimmed_fast_write` tests that in a simpler history, which the attempt passes too, and
`fast_clock_in_catch_up_from_0_4` that one meeting ends the limit.

| Outside that assumption, none built | Why not |
|---|---|
| A takes its wall time, and is written again once the bounds arrive | A crew mate that has A can meet the repair first, and shows E's value. The second write can also beat an edit that overwrote A. |
| The archive rewrites A's stamp, and tablets replace their boards | Devices with equal transactions differ until then, and every move, repair or edit that copied the stamp needs rewriting too. |
| A second register with the high stamp, shown only against a value that a repair has brought | A later move makes B such a value too. Every read, write and move of a field would handle the pair for good. |

The sections below are from 0.4.0. Their blocks are gone, and their proofs still hold.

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
