# Telling an uplink from a local link

> Declared and measured links.

## Problem

0.3.0 called a link slow if its handshake took 100 ms. A low-orbit satellite link at 40 ms counted as Wi-Fi, and a crew downloaded six times
as much. One late Wi-Fi packet made a mate count as remote, and cost 4.5 times the satellite bytes.

## Options

| option | verdict |
|---|---|
| A probe at the start of each session | Costs bytes and time on exactly the links that have neither. |
| The kernel's delivery rate | Not available to the core or the simulator, and wrong behind a split-TCP proxy. |
| **Acknowledgements of the data that the link carries anyway** | Built: below 128 KiB/s over 1.5 busy seconds and four acknowledgements. |

A catch-up must choose its form before any measurement, so the roles give a presumption: a link between a tablet and an archive is an uplink,
unless its handshake alone proves a high rate. A wrong presumption costs CPU time, and never data.

The fleet's history is left out only on a declared or measured uplink. With the presumption alone, a courier on the archive's own network
would never fill up. The price is one measurement with that history where the catch-up is too short for one: 89 kB in the regression case
of a new gateway. The dialer therefore remembers the result for that peer and round trip.

On real machines half of the Wi-Fi sessions were first measured as uplinks, because the rate included both sides' CPU time. `Ack` now reports that time
(journal/real-machines-0.4.md).

## Keep-alives

An idle uplink sends one every 160 s instead of 10 s, and an archive's doubles as the inventory that renews the boards' age. A test counts under
30 B of frames per interval. A dead idle uplink is therefore noticed only after 250 s; an open request keeps the 10 s interval.
