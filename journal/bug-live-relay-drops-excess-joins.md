# A relay never learned a join request again that it had had no room for

**Found by** an independent model tester of the core.

**How it showed.** 130 tablets in live sessions with a gateway joined a board each during an outage. Two joins stayed open after the other 128 had completed.

**Cause.** A session sends each version of a request once, and a full neighborhood refuses or evicts it silently.

**Fix.** A live session keeps its peer's own request, and delivers it again once there is room. A request that the peer only forwards still waits for a new session or its daily renewal.

**Test.** `a_relay_carries_the_requests_of_its_live_peers_once_it_has_room` in `crates/ridgesync-core/tests/meetings/gateways.rs`. The expected failure beside it has forwarded requests. No code was tried for those: each session would search up to 128 of them after every change.

**Cost.** One request in memory for each live session.
