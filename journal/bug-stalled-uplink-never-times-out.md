# K38: a live uplink whose peer stopped reading never timed out

**Found by:** an independent model tester of stress and limits.

**Symptom:** A tablet kept a stalled session for good and never dialed again. A stalled leader kept its followers waiting.

**Cause:** The timeout and the leader's claim were checked only in `poll_transmit`, which the node does not call while the output
queue is full.

**Fix:** `Session::check_timeouts` does both, and the node calls it and sleeps until its deadline whenever it cannot poll. A
request that starts late in a silence no longer extends that beyond 250 s.

**Test:** `progress/stalled_upload_never_times_out`, `progress/paused_tablet_keeps_session`,
`progress/stalled_leader_keeps_followers`.

**Cost:** Not measured.
