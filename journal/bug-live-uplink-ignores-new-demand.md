# A live uplink did not download what distant tablets had begun to need

**Found by** an independent model tester of replication, in random chains of live sessions. The second form was found by reading the code.

**How it showed.** A tablet three or more hops from an archive stayed behind while all sessions were open and idle.

**Cause.** A live session starts a round of relay requests when the peer has news, or when its `Demand` changes. That had only the
boards of tablets one meeting away. It also merged the requests for history and for snapshots, so it stayed equal when a tablet went from the first to the second.

**Fix.** `Demand` has the boards of all three distances, and each kind of request on its own.

**Test.** `live_uplink_ignores_distant_boards` and `live_uplink_ignores_snapshot_request`.

**Cost.** A round for each change of those sets, and two more sets to build and compare in each poll of an idle live session. Not measured.
