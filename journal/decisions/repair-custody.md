# Getting an archive's repairs into custody

> An archive sends its repairs first, and divides a backlog among sessions. The deferral of repairs is **superseded** by burst-repairs.

## Problem

An archive's own entry is archived only once another device stores it (invariant 6). Until then it travels whole, and
since all repairs have one writer, each brings all earlier ones. The repairs for one reference tablet's upload are 1 to
21 entries, 0.4 to 10.5 kB on the wire. Two symptoms had this cause:

- The repairs came last in a response, so their receipt was the meeting's last message. When the harness cut the link
  before it, each tablet downloaded its predecessors' repairs, and two exceeded half of Yrs's bytes.
- After a kill of the archive among 500 sessions, a tablet took up to 876 kB more. Long responses deferred the backlog
  and all sent the same first four entries, so it hardly drained. Short responses, such as those to tablets that had
  finished before the kill, had all of it. The deferral also looked only at the last writer, so it missed the backlog
  of the run before a restart once the new run had written.

## Options

| option | verdict |
|---|---|
| Count repairs as archived at once, since they can be recomputed | Rejected on paper. Later entries depend on their dots, so losing the archive's disk would block those for ever. |
| A new writer for each tablet's repairs | Rejected on paper. Every vector would grow by a writer per meeting. |
| The dialer waits until its receipt is confirmed | Not built. It costs a round trip, and a link can be cut anywhere. |
| **Send them first** | Built. The receipt returns one round trip into the response. |
| **Give each session a different share of a backlog** | Built. |

Where to send them first, in bytes for the repairs and for the rest of the stream, with the codec of dd65702:

| tablet | at the end | first, in the same stream | first, as a `Push` without dictionary |
|---|--:|--:|--:|
| 00000 | 2,274 + 125,883 | 2,918 + 125,403 | 3,720 + 125,883 |
| 00800 | 926 + 106,493 | 1,387 + 106,140 | 1,804 + 106,493 |
| 01800 | 10,534 + 125,179 | 13,184 + 123,683 | 14,772 + 125,179 |

In the same stream they train the models for the rest, so the net cost is 0.1 kB, and 1.2 kB for tablet 01800. Out of
stamp order they imply no coverage, so `Begin` counts them.

Custody needs some second copy of each entry, not one device with all. A tablet adopts its share although it cannot
show it yet, and the archive advances its archived cut over the prefix of the shares that have receipts. A lost share is
given out again when its session ends. The receipts for later shares are only in memory; after a restart the tablets'
inventories repeat them. The price is that a tablet keeps about 6 kB (compressed) of other crews' repairs for good.

## Results

With the link cut as soon as the dialer reports completion, each of the eight reference tablets takes 43 to 45 bytes less
than with an intact link, which is the lost message (58d9980, one run each). The cost of a kill is in
coalesced-resumption.md.

## A share must not fill the window

The promise audit found that a share was bounded only in entries, and that every long response began with a new one. With
80 kB fields, 32 windows in a row showed nothing. Refusing a second share until the first is visible did not pass the audit's
case, since one share alone took several windows. A share ahead of the steps now also ends at 64 KiB before compression.
It keeps its first entry in any case: without that, one larger repair stopped the backlog from draining, which the audit also found.

## Left

In a burst, a tablet can be current without the repairs of its own conflicts, as before. Entries that clients commit on
an archive are not divided, and neither are the repairs before them.
