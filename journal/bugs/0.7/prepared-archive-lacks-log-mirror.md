# A prepared archive had no log mirror

**Found by** CI, in `season/baseline_disk`. No release had it.

**How it showed.** The archive's directory grew by 8 MB for each peer, against a limit of 1 MB.

**Cause.** `fleet prepare-catch-up` left the archive without its [log mirror](../../decisions/log-mirror.md). The node wrote that once after its start, which the case counted as growth.
Benchmarks would have paid for it too.

**Fix.** The preparation writes the log mirror, as it writes the history index. The case is unchanged.

**Cost.** The preparation writes each archive's log once more. That time was not measured.
