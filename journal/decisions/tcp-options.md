# BBR, the retransmission timeout, Fast Open and TLS resumption

> BBR is selected on long round trips, Fast Open follows the system's setting, and the other two were rejected.

All figures are from `shift-change` on packet links of 20,000 B/s, half at 700 and half at 1,400 ms, with [the redial](redial.md), on a busy machine.
*Lost* is the time from a response's header to its end, less the time of its bytes. Each cell has 42 tablets from three link seeds.

## Congestion control

| seconds lost: mean, p90, worst | 2% loss | 5% loss |
|---|---|---|
| Cubic | 1.56, 4.1, 5.6 | 3.07, 8.4, 12.6 |
| **BBR** | 0.68, 1.7, 2.7 | 1.36, 3.8, 5.1 |
| Cubic with a timeout of at most 3 s | 1.49, 3.4, 7.4 | 2.83, 5.6, 12.4 |

Both sides select BBR after a TLS handshake of 100 ms or more. This reverses [an earlier choice](lossy-links.md), whose runs had shown the same shorter tail.
An unprivileged process gets it only if `net.ipv4.tcp_allowed_congestion_control` has it. Competition with other congestion controls was not measured.

## The retransmission timeout

`TCP_RTO_MAX_MS` of 3 s, with BBR. The code is in `71bee0f4`. All stalls of these runs hit the download.

| | without | with |
|---|--:|--:|
| Stall of 5 s: mean seconds lost, 14 tablets | 9.11 | 9.00 |
| Stall of 20 s | 23.89 | 23.92 |
| 1,500 B/s: seconds until current of the slower of two tablets | 57.1 | 57.3 |
| 500 B/s | 168 | 207 |
| 500 B/s: kB in packets | 89 | 124 |

I expected it to beat the redial's three round trips. It does not, since the old connection starts again from one packet. On a slow link it repeats packets that are still queued. So it is not set.
By the kernel's formula it also ends a connection after about 15 timeouts, which is less than a stall of 70 s, unless `TCP_USER_TIMEOUT` is set too.

## Fast Open

With `--tcp-setting tcp_fastopen=519`, the handshakes of four tablets took 1.16 s on average instead of 2.19 s: one round trip less. Only the `ClientHello` is in the SYN, and a copy of that is harmless.
The API's listener does not accept such data, since a repeated request is not.

The node sets the socket options, and the sysctl decides. Its default enables no listener, so **the benchmark's figures have no gain from it.** A cookie is bound to the tablet's address, so after 48 hours
mostly the mode without cookies helps. The node could force that mode on tablets, but a firewall that drops a SYN with data would then cost each dial a second, also where no archive accepts it.

A redial does not use it: its overlapping attempts rely on the end of TCP's handshake. The round trip that a session measures leaves out a deferred TCP handshake.

## TLS resumption

Not built. TLS 1.3 takes one round trip with or without it, so it saves only [435 bytes](tls.md), and it skips the check for revocation. Only early data saves a round trip.
That can be replayed, and a tablet's first flight changes an archive's state: it is the upload.
