# Satellite links with loss

> Congestion control, and the window of relay data.

## Problem

Every link figure came from a proxy that delays and paces bytes, which hides slow start and loss. These measurements use
the kernel's TCP between virtual machines: 1,500-byte packets, 700 or 1,400 ms round trips, 2% loss each way, and a token
bucket of 20,000 B/s with a queue of 40 packets for each download. Uploads are not limited.

## The catch-up was near the link's rate already

Eighty tablets of the reference scenario fetched 48 hours with `"relay":false`, a median of 177 kB, half of them at each
round trip. The table has the seconds beyond bytes / 20,000, as median and maximum. Three round trips, TCP's headers and
the archive's planning account for about 2.9 s at 700 ms, and 5.0 s at 1,400 ms.

| Congestion control | 700 ms | 1,400 ms | Plain TCP for 60 s, kB/s |
|---|---|---|---|
| Cubic | 3.6, 12.5 | 6.8, 13.8 | 18.4 and 17.5 |
| BBR as the system's default | 3.6, 6.0 | 6.8, 10.4 | |
| BBR by socket option (b1bc4de) | 3.6, 7.1 | 6.8, 11.3 | 18.0 and 16.3 |

The guess was that 2% loss would halve Cubic's rate, as Reno's formula says for 1,400 ms. It does not. BBR has the same
median, a shorter tail in these few runs, and a lower steady rate, so the socket option was reverted, [until 0.6.0](tcp-options.md). Socket buffers were
not changed, since plain TCP fills the link with the defaults.

## Relay data got a quarter of the link

On the same links, relay data ran at 3 to 8 kB/s. The window shrank whenever an acknowledgement came 300 ms later than
the round trip. An 8 KiB frame alone takes 400 ms, and a lost packet delays everything behind it, so the window stayed
near its minimum even without loss. The benchmarks measured what relay data costs a catch-up, but not its own rate.

The window is now the highest delivery rate of the last 10 s, times a target delay. The options were compared on one
machine, with the same conditions emulated on a TUN device: six tablets per cell, for 40 s, with BBR. Each cell has the
mean rate in kB/s and the mean wait in the link's queue.

| Window | 700 ms, no loss | 700 ms, 2% | 1,400 ms, 2% |
|---|---|---|---|
| By delay | 8.4, 132 ms | 4.4, 17 ms | 3.1, 97 ms |
| Rate x (round trip + 300 ms) | 14.4, 283 ms | 10.5, 213 ms | 6.7, 221 ms |
| Rate x (round trip + 300 ms, or x 1.5 if more): chosen | 14.3, 303 ms | 11.5, 170 ms | 9.6, 362 ms |
| The same with Cubic | 15.7, 347 ms | 11.6, 171 ms | 9.6, 232 ms |

The rest of the gap has two likely causes, which were not measured apart. The link idles for a round trip between two
responses. And acknowledgements stop while TCP repairs a loss; a window that covered that would double the queue that a
live edit waits in.
