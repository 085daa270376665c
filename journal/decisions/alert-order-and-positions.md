# The order of alerts, and what an archive has lost

> A future date passes only to the boards that it comes from. A relay names the alerts that it withholds, and a join renumbers those that it had withheld.

Only the options in bold were built. The other verdicts are by reasoning, and their byte counts follow from the formats.

## The order

The manual promised that an alert follows all that its sender had listed, and that others are in the order of `sent_at_s`. No order has both. Let F have a clock that is a day ahead. D's sender has
listed F, and L's sender, an hour later, has listed neither. Then F precedes D, D precedes L, and L precedes F. A slow clock gives the same cycle, and a sender cannot tell the two apart.

| option | verdict |
|---|---|
| A counter within the second | Fixes bursts only. |
| One list of future times before the own time | Orders the alerts after F by their own times. F still reorders every board. |
| Move F back before its first follower | Right for a fast clock. A slow one would drag right alerts back. |
| Follow only alerts on a common board | An alert from a slow clock sinks below all old alerts of other boards, which 0.6.0 avoided. An alert to several boards still spreads the date. |
| The ids of all predecessors, sorted by the reader | Exact, but about 9 bytes for each sender that the author lists, in every alert |
| **Lists of future times, each with its boards** | A device without those boards ignores them. One with them needs evidence of who is wrong, and takes its own clock at the alert's arrival. |

If the reader's clock is slow, each board looks postdated, and it falls back to common boards and `sent_at_s`. On F's own boards L still precedes D: the cycle is broken at the edge that no sender has seen.

## An archive's position in a tablet's log

| option | verdict |
|---|---|
| The tablet remembers the scope of each archive's position | Either side can be restored, so the two records can disagree. |
| A hash of the scope in the position | Each join or leave uploads all listed alerts again. |
| **New positions for the threads that enter the scope** | No state for each peer, and it holds for every archive. |

## Lost alerts behind an uplink

| option | verdict |
|---|---|
| The archive's log position in each mark | An acknowledgement takes one byte today, and would take several on every link. |
| Spread each archive's latest positions with the batches | A few bytes, but a further gossiped value in logs, mirrors and bundles |
| **The ids of the withheld alerts, once** | Exact for alerts: 7 to 9 bytes each, after the urgent streams. A lost acknowledgement still returns from the holders, or through the probe. |
