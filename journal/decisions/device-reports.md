# Who has a transaction

> What an archive knows about each device. The arrival rows **superseded** by headquarters-timings.

Headquarters could not list the tablets behind a gateway, nor tell which of them show an order. The budget was 2% of a catch-up and
5% of satellite bytes, and "unknown" must never read as "yes".

## What a report proves

The options were compared by estimate. Only the last was built.

| option | why not |
|---|---|
| The device's cut, as a set reference | Exact, but a cut that is hours old differs from every set in the session's table by some bits for each of 4,000 devices, so a report takes about a kilobyte. The archive would keep 4,000 cuts of 130 kB. |
| Entry counts per device | 10 kB per report on disk, and a wrong "yes" once a restored device has two concurrent writers. |
| The board age alone | Free, but it has whole seconds. An order and a catch-up in the same second stay unconfirmed, and the archive does not know when it got an entry. |
| The age, and a thinned list of the archive's past cuts | With 64 cuts, a tablet that synced ten minutes after yesterday's order is unconfirmed until its next contact. |
| **The age with the size of the archive's cut, and a record of arrivals** | Chosen. |

An archive's visible cuts form a chain, so their size orders them. `Age::entry_count` adds about 4 bytes to an age. The archive records
the size and the time of the flush in which each entry became visible, in blocks of 64 sequence numbers, so a query is one read.
A restored archive reuses sizes, so the time must agree too. The cost is one read and one write of the store for each writer in a flush,
and tablets that got an edit from a crew mate stay unconfirmed until their age passes its arrival.

## Who carries reports

Flooding would make each of a camp's tablets upload all the others' boards. So other devices' reports go only to collectors, and an
uplink gives them a share of the bytes that it has received. Board sets are coded outside the set table, which has four rows: 30
reports would displace the scope of the next request. A relay that deleted a report once another relay had it would lose it when the
two swapped it, so only an archive's confirmation, or a collector's to a tablet with boards, is final.
