# Open: with `--no-coalescing`, a crew mate's snapshots replace transactions whose ids an archive still has

**Found by** the model that fixed K92, as the rest of that bug.

**How it showed.** A tablet met a mate without the history twice, and then an archive. Its change stream listed 0 of 10 ids, and `replaced_boards` in their place.

**Cause.** The tablet declines a mate's snapshots [only in their first meeting](bug-no-coalescing-waits-four-days.md).

**Why it stays.** The mate has no ids, and the tablet cannot know whether an archive comes next. Waiting for one was built first, and hid the crew's edits for four days, which is worse.

No wait avoids it. If no archive ever comes, B2 requires the tablet to show the mate's edits after some meeting. The history in which an archive comes just after that meeting is the same until then.
The event of that step cannot list the ids, since the mate's state is the same whether an overwritten transaction was on this board or on another. A later event cannot either, since it lists only newly visible transactions (A15).

**Test.** `no_coalescing_takes_snapshots_of_mate`, an expected failure.
