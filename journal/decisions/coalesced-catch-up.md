# Coalescing the catch-up

> Coalesced steps, beside snapshots. **Superseded** by state-transfer.

## Problem

With every entry and its dot, the eight reference tablets needed 0.48 to 0.56 of Yrs's bytes. The target is 0.5
for each. The models were within 1 to 3% of the generator's entropy (catch-up-codec.md), so the rest was
information that Yrs does not send: dots 15%, stamps 8%, field stamps inside moves 7%.

My first guess was that the four tablets above 0.5, all crew leads, paid for their uploads. That was wrong:
three of the four upload only 4 to 6 kB.

## Options

Shares of the entry stream, measured offline with the real codec:

| form | reference | free text, UUIDs, weak locality | merges with concurrent edits |
|---|--:|--:|---|
| Overwritten values dropped | 0.98 | 0.91 | yes |
| Also additions summed | 0.91 | 0.90 | yes |
| **Also no dots** | **0.81** | **0.85** | yes |
| Net state, no stamps | 0.44 | 0.60 | no |
| Net state with stamps and tallies | about 0.75 (estimate) | | yes |

The net state with stamps needs a second codec for a gain that was only estimated. Dropping the field stamps inside
moves was rejected on paper: a task that moves back would lose its newer values to the old hidden slot.

## Built: both

| tablet | every entry (baseline), kB | coalesced, kB | Yrs, kB |
|---|--:|--:|--:|
| 00000 | 166.5 | 139.4 | 296.4 |
| 00338 | 209.4 | 177.5 | 423.8 |
| 00800 | 144.5 | 116.1 | 250.2 |
| 01379 | 279.3 | 236.7 | 537.2 |
| 01800 | 198.5 | 166.5 | 341.3 |
| 02312 | 217.7 | 180.1 | 429.8 |
| 02800 | 182.1 | 144.5 | 324.3 |
| 03328 | 323.5 | 268.7 | 635.9 |

Commit 0d77d87 against 99d2743, all TCP bytes, one run each. Additions had to stop counting in a slot's slice count,
and an overwritten update stays as an empty one, so that the tallies, and with them the dictionary, stay exact.

What it costs: the slices have no identity, so they cannot enter the log, be passed on, resume inside a step, or be
listed in the change stream. So the form is chosen per request:

- A tablet with crew mates on Wi-Fi takes every entry, since it serves them at once. In the reference fleet every
  satellite pass is of that kind, so the fleet's delay does not change. I did not measure the delay of a fleet whose
  tablets pass the satellite alone.
- A tablet by itself takes the coalesced form. If it relays, it then downloads the history as well, about 170 kB more
  at low priority.
- After one lost step it takes every entry, so short windows cannot starve it. Steps now resume (coalesced-resumption.md).
- A tablet without history for its own boards answers a mate's request with snapshots. That also covers boards that it
  joined or rebased.

## Crews on one link

Five mates, against a single download of the union of their boards (132 kB coalesced, 161 kB with every entry):

| version | relay false | relay true |
|---|--:|--:|
| Only a relaying tablet leads (99d2743) | 5.2 x 161 kB | 289 kB |
| The leader also fetches for mates that wait for it | 813 kB | 372 kB |
| Also from the mates' cut instead of the retention floor, and with fewer empty rounds (98128c7) | 219 kB | 227 kB |

I did not find out why the second row did not share the download. It ran at a load average of 90, where a loopback
handshake can take the 100 ms that makes a link count as slow; the two changes of the third row were not measured
apart. Of the 219 kB, 138 are the leader's boards, 45 the other 48 boards (no dictionary, and headers sent again), 16
the crew's upload, which the union device does not have, and 13 the followers' inventories. Continued in crew-download.md.

## Bursts of repairs

With 500 tablets returning at once, the median catch-up was 598 kB: an archive's own entries must travel whole until
another device stores them, and each repair follows all earlier ones. A response now leaves a backlog of more than 48
repair entries to later meetings, except for the first four. A second, connected archive stores them at once.

My first version deferred in every response. The backlog then drained by four entries a meeting, and the load
benchmark's check of the values failed. Only a response that spans 2,048 archived entries or more defers now, so a
second meeting brings all repairs. repair-custody.md has what replaced this.

## Left

On hot boards with long text, every entry took 2.0 to 2.2 times Yrs's bytes, and rewritten entries removed a third at best.
A net change for each slot has since replaced them (net-differences.md).
