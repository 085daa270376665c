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

## First figures

One run each, so they check the tool and compare no releases. The tool was `c25f7f2`, on an otherwise idle AMD EPYC virtual machine with 32 cores, with
`--hours 72`, 4,000 tablets and no restarts. `uneven` has `--gateways=false`. Every run that ended had equal values on all devices.

| release 0.5.0 | s until current: p50, p99; bound of p99 | median bytes until current; bound | archive: CPU, peak | earlier figure |
|---|---|---|---|---|
| 200 `uneven`, seed 3109 | 105, 222; 105 | 1.82 MB; 0.82 MB | 560 s, 5.2 GB | `archive-load`: 201 to 253 s; 424 s, 5.1 GB |
| Slowest `reference` alone, seed 2029 | 15.7; 16.5 | 275 kB; 301 kB | | `catch-up`: 16.0 s, 281 kB |
| Slowest `uneven` alone, seed 2029 | 70.7; 70.7 | 1,352 kB; 1,387 kB | | `catch-up`: 71.8 s, 1,368 kB |
| 1,000 `reference`, whole crews with own links, seed 4101 | 30.6, 42.0 | 264 kB | 417 s, 3.1 GB | |

- **The first row's bound** is above the 81 s that a burst without waste needs. It includes 0.5.0's uploads, whose p99 was 333 kB.
- **Two archives at `c25f7f2`,** with the same 200 `uneven` tablets: p99 226 s, median 0.85 MB, 644 and 597 s of CPU, peaks of 4.1 and 5.2 GB, settled after 383 s.
  The run with the kill was stopped for lack of time, after 300 s with 10 tablets incomplete.
- **500 tablets in crews at 2% loss,** on 0.5.0, were stopped after 200 s with two incomplete. The tool had printed nothing about *current* by then, so now it does
  as soon as the last tablet is. The same links with 50 tablets and 10 items a board settled after 45 s, and had a p99 of 31 s.
- **The tablets limit one machine.** The 1,000 took 1,058 s of CPU on 24 cores in 82 s, and the 200 with two archives 1,770 s on 16. At that rate 2,000 need 88 s until all are complete.
  They were not run. The scripts for several machines therefore stay.
- **Preparation** took 220 to 350 s for 200 to 1,000 tablets, with six running side by side, and 4 to 8 GB of disk for each. A run copies that once more.

Faults of links on 0.5.0, with ten tablets of a fleet of 200, `--congestion-control cubic`, on a busy machine. The packets were at most 21 ms late.

| fault | s lost beyond the stall: p50, worst | the prototype with one tablet: median, maximum |
|---|---|---|
| Stall of 5 s | 5.4, 10.9 | 3.2, 4.5 |
| Stall of 20 s | 12.2, 21.5 | 11.6, 14.5 |
| Stall of 70 s | 18.4, 37 | 22.5, 37.5 |
| New address | 103, 107 | 105, 115 |

## The limits in CI

Twenty runs of each on a busy machine, with 40 `uneven` tablets that restart, without relay data. Bytes are those of the worst link until the fleet has settled.

| | measured, kB | limit, kB |
|---|---|--:|
| One tablet alone | 115.1 to 115.2 | 130 |
| Eight tablets and two archives | 244 to 320 | 450 |
| The same with one archive killed | 305 to 547 | 650 |
| A crew of two at 2% loss, with a stall | 205 to 213 | 650 |

The burst is not deterministic, since real processes upload in a different order in each run. So the tight limit is on the tablet alone,
and the burst's catches only a regression of about two times. Those limits were 1,100 kB before burst-repairs.md, which has the later figures. A burst this small also never reaches the archive's memory limit.
