# The handshake

> Small certificates, and no resumption.

## Problem

A reconnect with nothing new may take 4 KB in all, and a catch-up three round trips of 700 ms beyond its
bytes. A tablet whose clock says 1970 must still connect.

## Certificates

Ed25519, no extensions, a one-word issuer, and the device index and role in a 4-byte serial number: 219 bytes
for `tablet-00000`. Only the device's certificate is sent, and the server names no authorities. Raw public
keys would be smaller, but then each device would need the whole register to know who is enrolled.

The chain is verified by webpki at a fixed time, so the clock plays no part. Enrolling 4,000 devices in one
call takes 1.2 s, with five syncs each, on a loaded 32-core machine.

## Bytes

Measured in memory, by flight, with one cipher suite and an X25519 key share:

| handshake | client | server | client | server | total |
|---|--:|--:|--:|--:|--:|
| Full, no tickets (chosen) | 192 | 534 | 368 | 0 | 1,094 |
| Full, issuing a ticket | 192 | 534 | 368 | 103 | 1,197 |
| Resumed | 271 | 221 | 64 | 103 | 659 |

A full handshake takes 0.4 to 0.6 ms of CPU for both sides together.

Resumption saves 435 bytes, or 22 ms of a satellite link, and no round trip. It costs 103 bytes on every
meeting with a new peer, which is most of them, its tickets do not survive a restart, and it skips the
verifier that checks revocation. So it is off. Early data would save a round trip, but can be replayed, and
needs a ticket from the same peer. A hybrid post-quantum key share would add 2,272 bytes (1,184 and 1,088 for
ML-KEM-768, by its specification); not measured.

A session ends with a TCP FIN and no `close_notify`, which saves 24 bytes a side. Frames delimit themselves and
a cut is a normal event, so truncation needs no detection. The dialer reports completion as soon as its last
frame is written, and drains the socket in the background so that no reset destroys that frame.
