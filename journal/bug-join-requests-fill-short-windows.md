# Open join requests filled every short window between two tablets

**Found by** an independent model tester, as a lead.

**How it showed.** With 100 open requests, 20 windows of 2.5 kB brought no entry. The requests of stale tablets name all their boards, and fill longer windows.

**Cause.** Each session sent all open requests ahead of its responses, in the same order.

**Fix.** A device stores for each peer whether the requests took over a quarter of a meeting that was cut. In the next they get 256 B and a quarter of the acknowledged bytes, and continue after the last one sent. The rest follows the peer's `Synced`.

**Test.** `many_join_requests_delay_neither_a_catch_up_nor_each_other_for_good`.

**Cost.** After such a cut meeting, a request can need a further meeting to pass.
