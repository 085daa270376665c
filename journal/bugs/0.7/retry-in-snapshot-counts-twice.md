# A repeated draw inside a snapshot counted twice

**Found by** the review of 0.6.0, by reading. Reproduced on real nodes.

**Showed as** a count of 34 in place of 37, until the tablet met an archive. It had joined with the retry in its snapshots, and no peer's log had the board's whole history.

**Cause.** A void copy was excluded only by replacing its boards.

**Fix.** If the copy only adds, and no source can replace the boards, the tablet subtracts the amounts of any copy in its log. All copies have the same ones, so no notice grows. It requires that each id has named only one item of its board,
since two copies can otherwise have added to different ones. The time of the last change stays, so the boards are unverified until they are replaced.

**Left.** A retry that sets or moves has overwritten values that [the snapshot lacks](../../decisions/repeated-requests.md#what-no-rule-can-fix).

**Test.** `safety/retry_in_snapshot_counts_twice_without_history`.

**Cost.** None without a marked board. Otherwise one read of each void copy's entries for each step. Not measured.
