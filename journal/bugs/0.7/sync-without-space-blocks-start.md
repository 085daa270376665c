# A sync that lacked space prevented the start

**Found by** the independent review of 0.6.0, as a lead.

**Showed as** a killed node that did not start while `fsync` returned `ENOSPC`.

**Cause.** Each start syncs the write-ahead log, in case the last commit was only written, and any failure ended it.

**Fix.** It continues if `commit-count` proves that the last commit was synced. Otherwise it still fails: a repeated request could be acknowledged for a commit that a power loss then removes.

**Test.** `progress/sync_without_space_blocks_start`.

**Cost.** None.
