# K92: `--no-coalescing` lost transaction ids beside a crew mate

**Found by** an independent model tester of replication.

**How it showed.** The change stream listed 0 of 4,200 ids.

**Cause.** The crew mate took a state transfer, so it lacked the history and answered `Stale`. The tablet then replaced its boards by that mate's snapshots.

**Fix.** A tablet asks for steps while a local peer with one of its boards refuses transfers. A tablet with `--no-coalescing` that has met an archive in the last four days ignores a crew mate's `Stale` [in their first meeting](bug-no-coalescing-waits-four-days.md).
The first fix also ignored a gateway's, and an independent model tester of the fixes showed that such a tablet then waited for history that had expired.

**Test.** The cases `no_coalescing_loses_ids` and `no_coalescing_stalls_behind_gateway`.

**Cost.** The crew's uplink carries steps. Not measured.
