# A follower behind a gateway never joins a reopened board

**Found by** an independent tester, on real nodes.

**How it showed.** A board of an assignment is reopened. A follower that meets only a gateway lacks that board, its edits and its alerts.

**Cause.** Only the follower asked for the labels of closed assigned boards, and its gateway had no reopening to serve.

**Fix.** A gateway asks archives and gateways for the `Renames` of the boards that its cached boards assign and that it does not store. That response has only
renamed and reopened boards. Asking for the `Names` of those that it lists as closed would miss a closing that only its visitor has heard of.

**Test.** `progress/follower_behind_gateway_misses_reopening`.

**Cost.** In each relay round of such a gateway, one set of boards, and the labels of those that were ever renamed or reopened. Not measured.
