# Delivery behind a metered uplink

> What crosses a metered link.

## Problem

An uplink now leaves out the fleet's archived history. That may delay a transaction, and must never prevent it. The first version did prevent it.
A test of two chained gateways found one case, and an audit on real nodes the others:

| chain | cause |
|---|---|
| Two relays, history expired | Only the relay that met the archive learned of the expiry, so nobody told the tablet that it was stale. |
| Four or more relays | A neighborhood ends three meetings away. |
| A gateway, then a courier | The gateway had the boards only as state, which a courier cannot carry without a request. |
| A courier that evicted the history | It never fetched it again. |
| A carried snapshot with a gap | It was replaced only after two days. |

## Options

| option | verdict |
|---|---|
| Let the last distance absorb all further ones | Boards would circulate for ever, and every uplink would carry the fleet. |
| Pass boards only toward an archive | With mobile crews the uplink still collects a whole region, needed or not. |
| Pass on each tablet's own expiry | One `compact` would make the whole fleet take snapshots. Only an archive's expiry travels. |
| Request whenever a tablet is behind | Every offline crew is behind after meeting another, so each uplink would carry 32 crews' boards. |
| **Request when the lag shows that relays cannot help** | Built, on the existing join request. |

The verdicts on the first four are estimates; none was simulated.

Each inventory says over how many meetings its news of an archive has come. Beyond four, the uplink cannot know the tablet's boards, so it
requests their history at once. At three or four it waits for further news, which proves a round trip without the data. After more news, or when
its boards are four days old, it declares itself stale. That last rule covers every cause, since snapshots need no history.

## Result

Chains of 1 to 12 relays with every link metered deliver in two round trips. The other cases take longer than the one extra round trip that was
the target: three round trips behind a gateway and a courier, and four after an eviction. Expired history takes two, as in 0.3.0.

The first news already proves a round trip if it comes from a peer that knew the tablet's boards. Asking then takes the case behind a gateway and a courier
to two round trips, so metering itself now costs one at most. Asking for snapshots one round trip earlier too gave three after an eviction. I did not keep that: a crew
mate is always a known peer, so an offline crew would ask every uplink for snapshots after its second meeting with another crew.

## Neighbors that an archive guesses

0.3.0 told a tablet the boards of all tablets at its IP address, which with another change cut the excess delay of a small fleet from 8.8% to 6.6%. A
replacement named the tablets that share the most boards with it. That was deleted. A guess also causes the second download of the tablet's own history, so
a default meeting that was current after 0.18 MB went on to 2.2 MB, and on the hot workload from 0.55 to 4.35 MB. With 500 tablets, that relay work starved
the archive's catch-ups. Without it those meetings end about 100 B after they are current. For 400 simulated tablets, one run each, the mean excess delay
went from 5.5% to 5.9%, the peak hold-back from 4,382 to 5,390, and the satellite bytes from 26.4 to 26.5 MB a day. Other commits lie between those runs.

## Ages and refills

A board's age travels as an archive's time together with a cut that has all that the archive had then, and counts once that cut is visible. The time of
the last meeting would have called a tablet fresh after meeting an equally stale mate.

An archive that has lost entries used to get them from the history that every relay carried. It now names them in a request that relays pass on.

## Hold-back

A request for relay data states how many more archived entries the device would hold back, from all senders together, out of 3,000. Entries that
become archived later can exceed that, so above 4,500 the device drops them: an archive has them.
