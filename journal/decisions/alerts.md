# Alerts outside the causal order

> Alerts are a log of their own, which each device follows by one position per peer and tier. A meeting without news costs under 30 bytes and no round trip.

## Problem

An alert must arrive within 5 s of dialing at 20 kB/s and 700 ms, of which TCP and TLS take 1.4 s. It must pass devices that store none of its boards. And 40,000 tablets'
alerts and acknowledgements must not reach every satellite link. [How alerts travel](../../docs/internals/alerts.md) has the design, and [results](feature-timings.md#alerts) the figures.

## Options

Only the options in bold were built. The other verdicts are by reasoning.

| question | option | verdict |
|---|---|---|
| The record | A transaction | It would wait for its causal past. |
| | A notice | Its digest is fleet-wide, so any alert anywhere would make every meeting reconcile. |
| | **A record in a set** | Merging needs no order. |
| Finding what a peer lacks | Digests of buckets | A further round trip for each level, whenever anything differs |
| | A version vector | One counter for each device that has acknowledged anything, in every meeting |
| | **A position in the peer's log, stated in `Hello`** | The first flight selects the news. The receiver stores it, so an archive keeps nothing per tablet. A first meeting repeats what the receiver has from others. |
| Who gets what | Every relay gets everything | Grows with the fleet, on every uplink. |
| | **The own boards, the neighborhood, and 1 KiB of the rest** | A small fleet gets everything. In a large one the cost is constant. |
| Expiry | The sender's time | A wrong clock would drop an alert. |
| | **An age that each holder extends by its monotonic clock** | A device that was off understates it, so expired ids are remembered. |
| A lone first catch-up | A second connection | It shares the modem's buffer. |
| | **A window of the round trip plus 2.5 s** | See below. |
| The console | The `alert` stream | A browser allows six connections to a host, shared by its tabs. |
| | **Its existing refresh** | Built. |

The window was measured with kernel TCP through an emulated link of 20 kB/s and 700 ms: a catch-up of 510 kB, by 10 tablets for each cell, once, on a loaded machine.
The build without the window was a release build, and the other a development build.

| loss | without: median, longest | with the window |
|---|--:|--:|
| None | 30.8 s | 30.8 s |
| 2% | 30.9 s, 32.9 s | 31.8 s, 33.0 s |

## What failed

- **A window of 3 s, starting at 70 kB,** delayed an alert for 4.0 s. Shrinking it at once to the measured rate idled a 5 kB/s link for 860 ms, so it shrinks gradually.
- **One long first batch** never passed a link whose meetings were shorter than its transfer. Batches now double from 512 B.
- **Sessions that wait for a crew's turn** had no sets, and so no scope to send. A scope can now travel without `Base`.
- **Trusting the mark "archived".** A restored archive got alerts back only from tablets that had met it since its backup, and a second archive got none. Real nodes showed both.
  A tablet now uploads what it lists from that archive's own position, whatever the mark says. That removed the event that cleared the marks.
- **Only the 1 KiB for carried alerts.** A restored archive got 9 of 20 back through a relay on an uplink. That relay now sends its carried tier after a `Reset` or a report of missing entries, and all 20 arrive.
  Sending it always was rejected on paper: each tablet would upload every alert that it has from a local link.

## Open

- Crew mates each download their boards' alerts from an archive, about 1.7 kB after 48 hours.
- A relay that sees neither a `Reset` nor missing entries uploads 1 KiB of the archived alerts for other boards. That kilobyte is now a probe: if the archive lacks a record that names it, it asks for the
  rest (`second_courier_never_refills_alert`), at no cost without a loss. The probe misses a loss that lies behind a kilobyte of later alerts.
  Release 0.7.0 adds the exact rule: [a list of the withheld ids](alert-order-and-positions.md#lost-alerts-behind-an-uplink).

## Two consequences

**The catch-up's window idled a slow link.** At 2 kB/s, an upload's first window of 40 kB held the acknowledgements of the download for 20 s, and 95 s of data took 116.9 s,
against a test's limit of 115. A side that has received for 10 s at under 8 kB/s now starts with the minimum window, and the test passes unchanged.

**Closing a board hid its alert,** since a tablet left the board in the meeting that brought both. The first fix kept the board until the alert was acknowledged. That did not cover an alert
which is still behind the own tier's window (`closing_overtakes_alert`), nor a closing that takes a faster path than the alert. Two further waits were considered, and neither covers that
second path: to serve no catch-up before the own tier has reached its target, which
can add a round trip to the main job, or to leave no board until then. The chosen rule needs no order: the board stays in the alert scope for an alert's lifetime after the
automatic leave, and the wait for acknowledgements is deleted. Its cost is that a former crew also gets the alerts of a board that is reopened within those 30 days.
