# A late edit of 0.3.0 showed on a namesake with a later create

**Found by** the author of [translated births](../../decisions/translated-births.md), on real nodes.

**How it showed.** A provisional tablet had two tasks of 0.3.0 with one id, and received an edit whose author had seen only the earlier. It showed the edit on the other until snapshots arrived.

**Cause.** The later create took every edit without facts. That is right for an edit of a merged slot, which has none either.

**Fix.** *Wrong guess of the earlier attempt: the two look the same.* Each operation of this release on a task has a dot. Only the item tests wrote none, so the test that failed then now commits with one.
Without a dot, the id is pending until snapshots arrive, as it is with the other order of creates.

**Test.** `answers/late_edit_shows_on_later_create`.

**Cost.** An edit of an earlier release whose author had seen both tasks also makes the id pending.
