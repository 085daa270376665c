# Release 0.2 against 0.1

Three alternating runs of each commit on an otherwise idle 32-core AMD EPYC virtual machine, on the reference scenario:
`fleet benchmark catch-up wifi` for the eight tablets, and `fleet benchmark tablet` for the first four.

| | `b39402b` | `a93fadc` |
|---|---|---|
| Catch-up, largest, B | 269,506; 269,507; 269,507 | 229,103; 229,100; 229,100 |
| Catch-up, median, s | 10.70; 10.62; 10.58 | 9.42; 9.38; 9.38 |
| Catch-up, slowest, s | 16.02; 15.56; 15.73 | 13.17; 13.30; 13.35 |
| Tablet CPU, median, ms | 345; 305; 320 | 185; 180; 180 |
| Archive CPU, median, ms | 665; 475; 525 | 260; 260; 260 |
| Tablet peak memory, MB | 63.5; 63.3; 63.0 | 56.6; 56.9; 57.2 |
| Archive peak memory, MB | 620; 610; 598 | **745; 742; 766** |
| Bare fsync p99, worst tablet, ms | 0.43; 0.69; 0.72 | 0.40; 0.79; 2.32 |
| Idle commit p99, worst tablet, ms | 1.29; 2.24; 2.65 | **1.45; 2.45; 4.25** |
| Commit p99 in a catch-up, worst tablet, ms | 21.3; 8.7; 18.3 | 8.8; 7.2; 7.2 |
| Slowest commit in a catch-up, ms | 58; 162; 106 | 13; 13; 18 |
| Relay data on Wi-Fi, MB/s | 2.33; 2.34; 2.34 | 2.47; 2.46; 2.46 |
| Relay data on loopback, thousand entries/s | 205; 225; 204 | 450; 427; 370 |

Each tablet's bytes fell by 7 to 15%.

Two rows are worse. The archive's memory rises at the second catch-up, which is when it starts to keep a shared history
(archive-planning.md). The idle commit p99 is higher in each pair, within overlapping ranges; I did not find a cause.

Each commit ran its own harness. The newer one syncs the copied database before it starts a node, which may account for part of
the lower commit latency in a catch-up.
