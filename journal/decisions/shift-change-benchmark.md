# The shift-change benchmark

> Many tablets at once on one machine: live peers, packet links over TUN devices, and what the printed bound means.

[Test tools](../../docs/internals/tools.md#shift-change) has the commands.

## Problem

With 200 `uneven` tablets at once, release 0.5.0 had a p99 of 201 to 253 s, against whole meetings of 140 to 148 s in 0.4.0, and no check noticed.
`archive-load` and `failover` each fixed one topology, checked every tenth tablet, and held single meetings, although deployed tablets are live peers.
Loss needed several machines and root. Stalls and changes of address existed only in a prototype for one tablet.

## The link

| option | outcome |
|---|---|
| Loss in the proxy | Not built. The proxy ends TCP, so it cannot show retransmission back-off, which causes the tail. |
| netem | The development kernel lacks it. Two emulators would make figures depend on the machine, so there is no netem path. |
| A namespace for each tablet | Not built. The benchmark's HTTP clients and a crew's Wi-Fi would have to cross namespaces. |
| **One namespace, and a TUN device for each link** | Chosen. The link rewrites both addresses, so the kernel routes each direction through the device although both ends are local. |

- A change of address is silent on both sides, as behind a modem that forgets its connections. That is the harder case: a node cannot learn of it from its interfaces.
- The emulator has no I/O, and its queue, losses and translation are tested on a virtual clock.
- The proxy stays the default, with one rate for both directions, since all earlier figures use it.
- The congestion control is the kernel's default, and is printed. A route can select another, but then overrides a socket option that precedes `connect`, which would hide a node's own choice.

## Live peers

Tablets add the archives as peers, and redial by themselves. A benchmark that repeats meetings would measure its own retry policy. The cost is polling: seconds are
up to one interval late, and bytes include what arrived in it. `archive-load` stays, as the only measurement of many single meetings.

A fault is placed by bytes, not by time, so it hits the same phase on a faster build or a busy machine. That needs a run without the fault, which also gives
each tablet's difference.

## The bound

| option | outcome |
|---|---|
| The time of the bytes that were carried | Printed as "s beyond its bytes' time". It shows waiting, but approves of a download that is sent three times. |
| Each tablet alone with an untouched archive | Not built. It is a strict bound, but needs a copy and a start of the archive for each tablet. |
| **The measured upload, and a fresh copy's download at the final cut** | Chosen. One archive serves all copies. |

I expected the last to be a lower bound. It is not. Of ten tablets, the median was current after 101 kB with a bound of 139 kB, because it was served before the others'
uploads; it had settled after 214 kB. And the busiest writer of a fleet of 40 downloaded 70.5 kB in its own meeting, while its copy took 84.1 kB afterwards. I did not trace that difference.
A wasteful upload also raises the bound, so the upload has a row of its own.
