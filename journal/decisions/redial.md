# Surviving stalls and changes of address

> A silent uplink's session moves to a new connection with its byte stream, and others take over only after a probe.

[The protocol](../../docs/internals/protocol.md#silence) has the rules. [TCP options](tcp-options.md) and [the waits before current](waiting-before-current.md) are separate.

## Problem

After a stall, TCP waits for a retransmission timer that has doubled throughout it. After a change of address, both sides wait for the session's timeout of 100 s.
And silence on a shared link looked like a failed archive or leader, so after the stall two archives, or a whole crew, sent and fetched the same data.

## Options

| option | outcome |
|---|---|
| End the session, and start another on the new connection | Prototyped earlier: 24 s in all for a change of address, against 122 s. It also switched in 4 of 100 trials without a stall, at up to 13 s each. The archive plans again, the tablet loses its position in the queue and its slot hashes, and a single meeting ends. |
| **Continue the byte stream** | Chosen. `Ack` already counts the stream's bytes, so a buffer of the unacknowledged ones suffices. A needless move costs a handshake and the bytes in flight, and no state. |
| A capped retransmission timeout alone | It does nothing for a change of address. Beside the redial it [gained nothing](tcp-options.md#the-retransmission-timeout). |
| QUIC | Its migration needs the device to notice the change, and it needed a redial too. |
| Heartbeats below the session | TLS libraries send no empty records, and TCP's keep-alives end at a modem's proxy. `AckRequest` existed, and a short call answers it. |

A redial has a full TLS handshake, which checks revocation. The token that names the session is exported from the first connection's keys, and counts only for the same device.

## What keeps it from firing falsely

| cause of silence | guard |
|---|---|
| A queued request | The archive's keep-alive every 1.5 s. It used to slow to 8 s after 20 s, to send the tablet to the other archive. In one burst that gave 58 of 200 tablets two transfers, so it is gone. |
| A peer with nothing to send | The probe comes first. |
| A lost packet, behind which later ones wait for a round trip and the queue | On Linux, the time of the last TCP segment postpones the attempt. |
| A long queue on a shared link | The handshake passes the same queue, and any input on the old connection ends the attempt. |
| A paused archive | One established connection at a time, and one in 10 s. |
| A path that passes handshakes and no data | The pause doubles up to 64 s. A redial's handshake does not count as input, so the session still times out. |

The kernel's time of the last segment only postpones the start. My first idea was to end the attempt on it too. But after a stall the archive's kernel acknowledges the probe while its own timer still waits.

| without a fault | tablets | attempts | moves |
|---|--:|--:|--:|
| 2% loss, 700 and 1,400 ms, BBR | 42 | 0 | 0 |
| 5% loss | 42 | 1 | 0 |
| 500 and 1,500 B/s | 4 | 0 | 0 |
| Crews of five at 2% loss, two busy archives; three runs | 500 | 69, 71, 165 | 2, 2, 2 |

A queue of 2,000 tablets was not run. A virtual-time test shows that a request which is queued for 60 s causes no probe.

## Results

`shift-change --sessions 20 --congestion-control cubic`, 700 ms, `reference` in a fleet of 200, on a machine with a load of 80 to 200. The cells are p50 and p99 of the seconds lost beyond the stall.
The run before had half of its links at 1,400 ms. The runs after have BBR too, and later changes of the burst and the codec.

| fault | before, one run | after, link seeds 11, 12 and 13 | target |
|---|---|---|--:|
| Stall of 5 s | 2.4, 12.8 | 5.7, **10.7**; 2.3, 3.4; 3.4, **9.5** | 8 |
| Stall of 20 s | 6.8, 19.0 | 2.5, 4.9; 1.3, 3.2; 2.4, 3.6 | 8 |
| Stall of 70 s | 34, 41 | 2.7, 6.8; 2.6, 4.2; 3.9, 6.2 | 8 |
| New address | 105, 117 | 6.7, 9.7; 5.1, 6.4; 6.6, 8.4 | 10 |

These are differences between two runs, so they include the machine's noise, and the later uploads that a delayed tablet then has to download.
From traces of the redial by itself, with Cubic, a stall of 5 s left a gap of 7.5 to 8.3 s in the input at 700 ms, and of 9.6 to 10.5 s at 1,400 ms.

**The bound** after a stall is half the interval of the SYNs and three round trips: 2.6 s at 700 ms. A change of address adds its detection, for 5.5 s, and 8.3 s at 1,400 ms.
Dialing together with the probe would save 1.4 s of that, and cost a connection whenever an archive computes for 2 s.

## Takeovers

A second archive, or a follower, must have had input after the other went silent, and then waits 2 s and two round trips. Input alone is not enough: after a shared stall
the idle connection can recover at once, and the busy one needs three round trips. A paused archive is therefore replaced after 6.1 s instead of 5.4 s at 700 ms.

A silent leader used to withdraw its claim, so a long stall made each follower a leader in turn. It now announces `Stalled`, and takes that back with its next input.

Forty tablets in crews of five, two archives, 2% loss, 700 and 1,400 ms. Seconds beyond the stall, p50 and p99, with the same caveats:

| fault | before, one run | after, three runs |
|---|---|---|
| Stall of 5 s | 7.8, 24 | 3.9, 23; 4.0, 28; 3.6, 18 |
| Stall of 20 s | 20, 37 | 1.6, 12; 3.1, 18; 3.7, 14 |
| New address | 134, 149 | 5.5, 16; 7.3, 16; 6.9, 12 |

The tail of crews misses both targets. I traced two causes:

- **A stall during the upload.** One short message from the archive ended the attempt, while the upload stayed in its back-off. On Linux an attempt now continues while the kernel reports an unanswered retransmission.
  Two further runs with a stall of 5 s lost 2.5, 16 and 1.2, 9.1 s. That path has no test, since it needs packet loss.
- **A takeover although the first archive still sent,** in one crew of 16. It is open. A likely cause is that a takeover sees only input, and not the TCP segments that wait behind a loss.

## Not covered

- Local links are not redialed. A neighbor is replaced after 25 s.
- An idle tablet notices a silent uplink with its next edit, or 42 s after the last input.
- A redial goes to the same socket address, without resolving the name again. A closed or reset connection ends the session as before.
- The simulator runs the probes and takeovers, but has no TCP and so no redial.
