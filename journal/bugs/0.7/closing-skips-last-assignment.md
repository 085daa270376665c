# A follower skips the reassignment that arrives with the closing of its crew's board

**Found by** an independent tester, on real nodes.

**How it showed.** One meeting brought both. The tablet kept the removed board for good, and never joined the added one.

**Cause.** The engine left the closed board before the follower, which reads published views, had seen it.

**Fix.** A followed board has the durable rule `WhileFollowed`, under which a closing does not remove it. The follower ends that in the write that applies the closed board's assignment, so a
crash cannot separate the two.

**Test.** `answers/closing_skips_last_assignment_change`.

**Cost.** The tablet leaves the closed board one write later. Not measured.
