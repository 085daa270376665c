# Rebuilding the session from components

> Prioritized streams, and the components of a session.

## Problem

The session of 0.3.0 was one object of 36 fields, with one request outstanding at a time. Each further need cost a round trip, and
news on the active boards could interrupt a long relay response only through a special message and a timer. The review counted 38
mechanisms, several selected by the handshake's round trip or by the peer's IP address.

## Options

| option | verdict |
|---|---|
| QUIC streams | Not tried. It would replace the TLS and TCP stack that the lossy-link figures rest on, and the core has no I/O. |
| One request that lists all needs | Some needs follow from the response to others, so a second round would still wait for the slowest. |
| **One numbered stream per need, the lowest served first** | Built. A request is a function of the state and of the round so far, so it has no state of its own. |

Urgent streams and relay streams have separate rounds. A first version had one round, and a live edit then waited for a relay response.

One scheduler per device hands out a turn per link class and round. It replaces the turns of fast sessions and the link groups. A silent
holder loses its turn after 4 s and two round trips, but stays open, since a satellite link can stall for 70 s. With 4 s alone, one retransmission at
1,400 ms made leaders download from both archives: 560 to 780 kB instead of about 230.

## Measured

Real processes, a generated fleet of 1,000 tablets, default settings, 20,000 B/s and 700 ms, one run each on a machine with a load of 80 on 32 cores.

| | result |
|---|--:|
| Two default catch-ups: bytes until current | 138,633 and 148,515 B |
| Their time, and the part beyond the bytes' link time | 8.75 and 9.54 s; 1.8 to 2.1 s |
| A crew of five against the union of its boards, at 20 and 700 ms | 1.26 to 1.27; 1.23 to 1.25 |
| A reconnect | 1,331 B, 1.5 s |
| A live edit, median | 65 to 79 B, one one-way trip |

The parts were built together, so no gain was measured by itself.

## Failures

- **The line count rose.** The old directory had 6,157 lines, and the new one about 8,700 with its tests. It took over ages, gateways, refill
  requests, resumable sets and the frozen envelope, but the target was fewer.
- A second uplink to another archive first cost 53 kB and repeated every live edit: it measured its link with history, and forwarded one
  archive's unarchived entries to the other. A standby session now does neither.
- Leaders were elected by a timer. A claim that each mate confirms replaced it. Under load two leaders can still arise, so the one with the
  lower id alone downloads relay data.
- An idle meeting read every unarchived entry to find those on the peer's boards: 320 kB after 10,100 on other boards. An index by board
  in memory, shared by the sessions, made that constant.
- Relay data yields less than the link groups did. With `--courier` on every node, the regression case of three tablets on one link takes 21.9 s for a catch-up
  beside relay traffic, with equal or distinct addresses. 0.3.0 took 12 s and 21 s. Without couriers it takes 10.0 s.
- A relay filled its budget with the oldest history, with which no tablet could become current. It now takes the latest that fits.
