# One scheduler for each direction of a link

## Problem

0.5.0 served the lowest stream first, but five separate conditions held one transfer behind another. The times are from `meetings/scheduling.rs`
before the change, at 20 kB/s and 700 ms with 1 MB of bulk data. The last column is the bound that the test now asserts.

| condition | effect | before | now at most |
|---|---|--:|--:|
| No announcement and no new round during an urgent response | An edit waits for a join | 44 s | 2.35 s if pushed, 5.05 s if requested |
| Requests follow the upload, and the response waits for it | An edit waits for an upload | 50 s | 3.05 s from the handshake |
| No relay data while awaiting an urgent response | A carried edit is not uploaded | not in the window | 5.05 s |
| Pushes and urgent streams have no window | An edit waits for another crew's burst | 47 s | 2.35 s |
| Urgent streams are never cancelled | A left board keeps arriving | 872 kB | 60 kB |

## Options

| question | option | verdict |
|---|---|---|
| Bounding the queue | A connection for each class, or QUIC | Not tried. The classes would still share a proxy's or a modem's buffer. |
| | `TCP_NOTSENT_LOWAT` alone | It was in place, and bounds only the local socket. |
| | **A window of acknowledged bytes for each class** | Built. The sender asks for acknowledgements, so the receiver needs no copy of its rules. |
| A lone first catch-up | A window for it too | Not built then: windows cost relay data a third of the rate at 2% loss (lossy-links.md). [Alerts](alerts.md) later gave it a larger window than the other classes have. |
| News during a long response | A round for each class | Joins and catch-ups depend on each other through heads and gaps. |
| | **Repeating the round's urgent requests** | Built. Only a response that has begun is overtaken, so the last short request for gaps never is, and the join ends. |
| A response behind an upload | Never wait | Loses the dictionary, the state transfer and the repairs in the same response. |
| | Wait for a fixed 256 KiB | Built first. With 6,000 entries up and 5,000 down it idled, and still lost the transfer: 18.3 s, against 20.9 s before. |
| | **Wait if the upload is projected to be the shorter** | 13.1 s in that run. Cut meetings lower the limit, so steady uploads starve nothing. |
| A need that ends in part | A message that narrows the request | Encoders cannot skip boards in the middle of a run. |
| | **Cancel, and ask for the rest** | Costs a round trip, so it requires that data has arrived. |

## A lone catch-up

Virtual time, with entries of 37 B on the link:

| entries down, up | before: B, ms | after: B, ms |
|---|---|---|
| 10, 3 | 788, 760 | 797, 760 |
| 5,000, 0 | 184,477, 9,940 | 184,471, 9,940 |
| 5,000, 2,000 | 257,926, 13,600 | 257,913, 13,600 |
| A join of 5,000 items | 184,563, 9,940 | 184,625, 9,960 |

Real processes, `fleet benchmark --workload uneven --tablets 400 --seed 2711 --hours 72 --slowest`, development builds on a loaded machine, one run each:

| own upload, kB | parent of dfd819d0: B, s | dfd819d0: B, s |
|--:|---|---|
| 95 | 678,557, 35.8 | 679,268, 35.8 |
| 32 | 632,313, 33.5 | 644,573, 34.0 |
| 19 | 621,724, 32.8 | 621,774, 32.8 |
| 13 | 617,368, 32.7 | 617,356, 32.6 |

The second row was a bug: the part of the upload that followed the requests travelled twice. That upload is 32 kB again. Links with loss were not
measured. A join and a long upload now have a window, and are probably slower there.

## What failed

- **Two full directions.** 30 s of data each way took 60 s before, and 43 s at first. Acknowledgements wait in the opposite queue, so the smaller window
  shrank to its minimum. More acknowledgements gave 42 s. With shorter upload writes and a constant 8 KiB added to both windows, it is under 36 s.
- **The first rate sample** understates the rate, which idled a join for 140 ms. The first window now lasts for one flight.
- **The deleted hold had ordered three other things by chance.** A meeting could now end before a board that was activated from old pieces had caught up. A
  cut after `Synced` lost the cursor of the join requests. And a relay took a stale tablet's later snapshot before that tablet had read the relay's
  matching set. Each now has a rule of its own.
- **Planning past a response that waits for memory** took the memory that it waited for. Only planned responses overtake now.

## The crew that stayed behind for 151 s

One load test saw three live tablets stay behind on saturated CPUs until the writes stopped. The code had two unbounded waits that fit:

1. Announcements outranked further catch-ups in the queue for the CPU, and steady commits renew them. A session that waits for such a catch-up also
   pushes nothing. Among announcements, the rank was the time of the last inventory, not of the wait. Both now share one queue by arrival.
2. A gateway's response waited for as long as any urgent request of its own was open.

**Neither is confirmed as the cause.** Three runs of 0.5.0 with 30 or 60 live tablets, up to 100 commits/s and a gateway at a low CPU priority delivered within 4.1 s.

## The link's class, and silence

An uplink ignores working time and carries little data, so a wrong measurement lasted. Letting it expire would cost a satellite link 90 kB each time.
An idle link is probed instead, with padding only after a prompt answer. A first version padded 2 KiB on every link with a short round trip: 8.5 kB in 27 idle minutes.

Status could not tell a dead uplink from an idle one, whose keep-alives were 160 s apart. A probe at each status call would block the call, or leave its first answer wrong.
Keep-alives are now 40 s apart. By calculation that is 99 kB of TCP payload a day, instead of about 35 kB.

## The simulator's check

It counts the bytes that other transfers carry while a response, a new entry or a carried entry waits. With each of three holds put back, the test
`an_upload_a_join_a_carried_edit_and_new_edits_share_one_link` fails on the matching rule. It sees neither a request that is never made, nor buffers beyond the socket; `meetings/scheduling.rs` covers those.
