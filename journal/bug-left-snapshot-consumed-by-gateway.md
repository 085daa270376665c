# K43: leaving the only board and joining another discarded the board's last snapshot

**Found by:** an independent model tester of replication.

**Symptom:** A relief tablet could not join a board from its last holders in 20 complete meetings.

**Cause:** Without boards the tablet became a gateway, and activated the board from the snapshot that it had kept. Its next join
dropped the gateway's boards, and kept no snapshot.

**Fix:** A gateway does not cache a board whose snapshot it keeps from leaving it. It serves that snapshot like any relay, until
an archive covers it.

**Test:** `progress/left_snapshot_dropped`, and `tests/meetings/gateway_caches.rs`.

**Cost:** Not measured.
