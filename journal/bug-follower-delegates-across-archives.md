# A follower left its relay data to a mate whose archive was cut off

**Found by** an independent model tester of the core.

**How it showed.** Two crew mates had live uplinks to two archives that did not reach each other. A join of a board that only the follower's archive had stayed open.

**Cause.** Any two archives counted as one peer.

**Fix.** An archive that reports missing entries stands only for itself in a leader's claim. A follower of 0.4.0 follows that too; a leader of 0.4.0 does not.

**Open.** The cut-off archive learns what it lacks only from the follower's first meeting, so a single meeting still delegates (`single_meeting_delegates_across_archives`). No code was tried: R21 requires that delegation between current archives.

**Test.** `regressions/progress/follower_delegates_across_archives.py`.

**Cost.** While an archive lacks entries, a crew that dials two archives downloads from both. Not measured.
