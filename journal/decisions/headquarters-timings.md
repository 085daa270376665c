# Headquarters' features on a full-size fleet

> Timing headquarters' features at full size, arrival rows by device, and the reports' share of bytes.

The five features had been tested on fleets of four devices, and only history had been timed at full size. `fleet benchmark headquarters` now
times each through the library, HTTP, the command line and Chromium. All figures are from a 32-core machine with a load average of 65 to 145.

## What the benchmark found

| gap | cause | change | before, after |
|---|---|---|---|
| `sync --join NAME` failed on a new tablet for a board beyond the first 8,192 | A response had at most 8,192 names. An archive answered the repeated request from the tablet's first inventory, so with the same names. | One response has all names. | Failure; 0.14 s with a three-day archive |
| `GET /v1/status`, which the console polls, on an archive of 71 days | It scans the key-value table, which had an arrival row for each of 437,000 writers. So does each start. | Rows by device: 7,986 on day 79 | 1.3 to 1.9 s; 0.05 s |
| A command on an archive | It loaded 20,000 names, about 50 ms. | It asks for the boards that it names (`search`, `ids`). | An item's history, median: 80 ms on the [earlier archive](history-index.md#cost); 43 ms on this one |
| The console's **Conflicts** | A tap waited for the delay between polls, which is five times the last poll's duration. | A tap ends the delay. | Median 1,376 ms on a three-day archive; 82 ms on that of 79 days |
| Its large responses | `JSON.parse` had a reviver for 64-bit integers. | Only a text with a number of 16 digits gets one. | With the row above, on the same two archives: sort and filter 448 and 147 ms, link costs 450 and 232 ms |
| Carried reports added up to 2.6% to a meeting | 512 bytes and the last report came on top of 1/64 of the bytes received. | On a tablet, the larger of the two, and the previous report's length is reserved. | 1.8 to 2.6%; 1.1 to 1.5%, with 2 to 7 reports delivered instead of 5 to 10 |

Reading the code found two more. A damaged arrival row read as missing, which dated its entries to the start of the record and so could confirm a holder
wrongly; now such an entry has no arrival. And the bytes per link were not synced to disk.

## Arrival rows

| option | why not |
|---|---|
| One row for each flush | One page per flush, but a query for an old transaction scans the season, and the store has no range reads. Not built. |
| The last 64 flushes of each device | A dispatcher's next 64 edits would turn a confirmed order into an unconfirmed one. Not built. |
| Expiry after 30 days | Still 300,000 rows. Not built. |
| For each device a tail of 32 records, and blocks of 32 tails | Chosen. A query reads backwards from the tail. |

The cost of the chosen rows for one flush of empty entries, on an archive of 4,000 devices. Three alternating runs, against a build without the record:

| authors in the flush | bytes written: with, without | CPU: with, without |
|--:|--:|--:|
| 1 | 23 kB, 14 kB | 0.4 to 0.8 ms, 0.6 to 0.8 ms |
| 5 | 36 kB, 14 kB | 0.5 to 0.9 ms, 0.4 to 0.8 ms |
| 200 | 345 kB, 26 kB | 3.9 to 4.7 ms, 0.9 to 2.0 ms |

So an author costs about 15 µs and up to two pages. On day 79 the rows hold 9 MB.

## Left

- The archive of 120 days was stopped on day 79, because the machine was overloaded. Its last day, on which the whole fleet writes, is missing. It has
  no edit in the console's default period of 24 hours, so that figure has the scan of the device's log but no rows. With rows, on a three-day archive, it was 69 and 150 ms.
- One rename took 2.4 s: one of the first ten, in the library, on a new copy of the archive. The cause is not known.
- Holders reads one row for each device, 120 to 490 ms. A new tablet's first meeting takes 1 to 2 s on loopback on day 79, against 0.14 s on day 3.
- Behind gateways the reports take 4.4% of the satellite bytes, which leaves little slack below 5%. A gateway's share is the constant to lower.
