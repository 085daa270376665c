# The uneven workload, and what it costs to simulate

## The workload

The catch-up was tuned on equal incidents with evenly used boards. `--workload uneven` has incidents whose sizes follow Zipf's law, and gives each incident
busy boards: 1% of its boards, stored by nine crews in ten, with 30% of the writes. The earlier `--hot-boards` are shared by the whole fleet, so every tablet
missed the same; here the largest incident's tablets miss the most. With 1,000 tablets, eight of them receive 24,000 to 63,000 transactions and 0.53 to 1.28 MB
from the engine of 0.3.0 (seed 11).

## The simulator's socket window

A record of 16 KiB was acknowledged only whole, and exceeds the window of 8 KiB plus one delay. So the sender resumed after its queue had become empty.

| Option | Verdict |
|---|---|
| Add one record to the window | Lets 24 KiB queue ahead of an urgent message, which a real socket does not. Not built. |
| Segments of 1,448 B | Eleven times the events on Wi-Fi. Not built. |
| Segments of at most 8 KiB, the socket's own threshold | **Chosen** |

`a_long_response_keeps_the_link_busy` sends 487 kB. That took 36.0 s, and now takes less than 27.5 s, of which 24.3 s are the bytes.

## Engine or tool

RESULTS
