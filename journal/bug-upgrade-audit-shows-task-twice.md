# Open: an archive showed a task twice in an upgrade campaign

**Found by** the audit in `.ci/run upgrade`, on `00b83ed`.

**How it showed.** `live-archive-loss`, seed 1, starting on 0.3.0: `one copy: task-1-2` in record 6394, a read of `archive0`. One copy had `version` 1882, and the other 1515. Neither was pending.
Each had an edit that the other lacked. Two earlier runs with the same engine passed, since the audit's threads are not deterministic.

**Cause.** Not established.

**Fix.** None, and no code was tried.

**Test.** No directed case. The campaign is unchanged, so it can fail again.

**Cost.** None.
