# A crew on one satellite link

> A crew's leader, on a link chosen by round trip. **Superseded** by session-streams and link-class.

## Problem

Five crew mates may take 1.3 times the bytes of one device that holds the union of their boards, and took 1.67 to 1.75
(coalesced-catch-up.md has the parts). Meanwhile the union itself fell from 131 to 118 kB, so the limit is 153 kB.

The floor is the union, plus about 14 kB of uploads that the union device does not have, plus four more handshakes of
1.3 kB: 137 kB, before repairs and before the 48 boards for which the leader has no dictionary. With every entry the union alone is
160 kB, so only a coalesced step can meet the target.

## Versions

`benchmark crew --tablet tablet-00800`, kB on the satellite link until all five are current. One run each, at a load
average of 70 to 150.

| version | relay false | relay true |
|---|--:|--:|
| b39402b | 215 | 232 |
| One response for all boards; followers name the leader's cut by a hash (cc09d8d, with the earlier codec) | 260 | 203 |
| Followers check together; the crew's entries go unasked (36a99c3) | 193 | 197 |
| The leader forwards a coalesced step (d8f221e), two runs | 150 and 152 | 206 and 198 |
| a93fadc, three runs at a load average of 10 to 18 | 150 to 151 | 198 to 200 |

- **The second row got worse** without relaying. A trace showed that when the leader finished, each follower in turn became
  leader and fetched a little for the others, at 7 kB of cuts and 3 s each. A leader now says that it has finished.
- **A follower's inventory** fell from about 3.2 kB to 22 bytes. The archive offers the hash first, so naming cannot fail. A follower
  that named a cut unasked would pay a round trip and 20 kB whenever the archive had forgotten it.
- **Uploading the crew's entries unasked** saves one round trip. They count as forwarded, since mates have them, so the archive
  had to ask. Some may have arrived through other crews, so it is done only while it takes about as long as that round trip.
- **The forwarded step** is checked by each mate like any coalesced step, after the entries of the leader's base. A mate that
  cannot apply it downloads for itself.

With relaying the crew still takes every entry. A coalesced step would make it current about 2 s sooner, but the
history would have to follow, 160 kB more in each pass, before the crew could serve any other. I did not measure the fleet's
delay for that. The figure with relaying includes the relay data that the leader starts while the followers check.

## A catch-up beside relay traffic

The relay window keeps about 450 ms of data queued, and a new connection crosses that queue three times before the archive
reads its request: 1.16 to 1.19 times the time alone. Stopping relay data when the request arrives, not after it is planned,
and halving the trickle, gave no gain that a loaded machine could show. Relay data now also pauses when a connection from the same
address is accepted: 1.01 to 1.03 in three runs (a93fadc, on a much quieter machine).
The benchmark's proxy does not delay the TCP handshake, so on a real link the pause begins later.

## Round trips

A catch-up takes two after TCP's: TLS, and the request. Only TLS early data could remove one. It needs a ticket that survives 48
hours and restarts of both sides, and it is sent before revocation is checked (tls.md), so it was not built. The rest of the
time beyond the bytes is planning and encoding on the archive, and applying the step on the tablet.
