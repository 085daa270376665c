# A follower behind a gateway never joins a reopened board

**Open.** Found by an independent tester, on real nodes.

**How it shows.** A board of an assignment is reopened. A follower that meets only a gateway lacks that board, its edits and its alerts.

**Cause.** Only the follower runs `collect_closed_assigned_boards`. The gateway does not ask for the labels of the closed boards that are assigned to its visitors.

**Not fixed.** No code was tried.

**Test.** `progress/follower_behind_gateway_misses_reopening`, an expected failure.
