# K92: `--no-coalescing` lost transaction ids beside a crew mate

**Found by** an independent model tester of replication.

**How it showed.** The change stream listed 0 of 4,200 ids.

**Cause.** The crew mate took a state transfer, so it lacked the history and answered `Stale`. The tablet then replaced its boards by that mate's snapshots.

**Fix.** A tablet asks for steps while a local peer with one of its boards refuses transfers. A tablet with `--no-coalescing` ignores another tablet's `Stale` until its boards are four days old.

**Test.** The case `no_coalescing_loses_ids`.

**Cost.** The crew's uplink carries steps. Where only a mate's snapshots are within reach, such a tablet waits up to four days for the history. Not measured.
