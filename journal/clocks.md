# Clocks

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

## What it does not solve

- A write that follows a future stamp beats a concurrent later write that does not. Any total order has this: the first is above the future
  stamp and the second is below it. Only a register with several values could avoid it.
- A write can follow an edit that is still on a board that its device does not store. It cannot see that stamp, so on a task that has moved it takes
  the entry's stamp. That keeps causal order, and extends the first point to such tasks. I looked for a narrower test. "The device stores
  every board of the task" is not decidable, since repairs remove settled keys, and deciding at the repair makes the order cyclic.
- With a lead above 12 days, two first writes can choose different blocks if the lead passes a power of two between them. The chance is about their
  distance in time divided by the lead.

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
