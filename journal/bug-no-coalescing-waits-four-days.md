# With `--no-coalescing`, a tablet took a crew mate's snapshots only after four days

**Found by** the model that fixed K92, as a cost of that fix.

**How it showed.** Any number of complete meetings with a mate that had only state brought nothing.

**Cause.** The tablet ignored the mate's `Stale` until four days after its last meeting with an archive, so that it could still list every transaction id.

**Fix.** It ignores `Stale` only in the first meeting with that mate since an archive, for a minute of a live session, and while it is connected to an archive (`session/fetch/history_wait.rs`). No rule keeps both promises in every schedule: the mate has no ids, and the tablet cannot know whether an archive comes next.

**Test.** `a_tablet_without_coalescing_takes_a_mates_snapshots_in_their_second_meeting`.

**Cost.** A tablet that meets such a mate twice before an archive gets `replaced_boards` without the ids, as it did at once in 0.4.0.
