# One state transfer

> One staged transfer for catch-ups and joins.

## Problem

A coalesced step of 0.3.0 resumed only at the archive that had stored its encoded frames, and not after the tablet restarted. A crew with
default settings never got one. Snapshots had a second format.

## Choice

A transfer is defined by its base, its cut and its scope, and its slots have a total order. So the receiver stages decoded slots on disk and
names a position, and any device with the boards and their history recomputes the rest with a new encoder. The sender stores nothing.
Snapshots are the same pieces against the empty board.

| tried | verdict |
|---|---|
| Choosing by the number of writers (256) | Replaced by an estimate of the gain in bits per entry, since a few writers on a busy board also gain. |
| Rewinding the dictionary to the transfer's base | Dropped. A continued transfer uses the receiver's present boards, or none if the sender lags behind them. |
| Snapshots for some boards and entries for the others | Rejected. A relay two meetings away can pass on only history. |
| No second download of history that a transfer has covered | Kept only where the neighborhood is the crew. Another crew needs that history together with its other boards'. |

## Measured

In the core's tests, with 5,000 entries and 185 kB: after three windows of a quarter each, at two archives, with a restart and an own edit
after each, the last meeting takes under 40%. After a stall at the half, the other archive sends under 60%, and starts within 6.4 s.

A first version continued only at a sender that showed the requester's whole cut. An archive that lagged by one entry started over with steps:
144 of 185 kB in that last meeting.

## Left

A stream whose staged transfer another session has overtaken runs to its end.
