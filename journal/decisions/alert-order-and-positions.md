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

The first build ignored every unshared bound of a board with a postdated alert, which [broke the causal order](../bugs/0.7/fast-alert-ends-order-across-boards.md) where no cycle existed.

| which unshared bounds a reader ignores | verdict |
|---|---|
| **All on a board with a postdated alert** | Replaced. One old alert ended the order between boards for 30 days. |
| Those that start with a postdated tick | A follower keeps only the greatest bound of a board. If that is ignored and its predecessor's lesser one is not, the order breaks even on a common board. |
| Those up to the board's latest postdated tick | Sound, but a correction with a right clock still precedes its alert until that date. |
| The same, only if a later tick does not follow that date | Takes a follower with a slow clock for a cycle. |
| **The same, and that alert is also no older by age** | No new field. Ages miss the time in switched-off devices, which can hide a cycle or feign one. |

If the reader's clock is slow, each alert looks postdated and none is evidence of a cycle, so it applies every bound. On F's own boards L still precedes D: the cycle is broken at the edge that no sender has seen.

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
