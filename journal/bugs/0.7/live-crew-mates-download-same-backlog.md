# In live sessions each crew mate downloads the same backlog

**Found by** a tester of the core. Release 0.6.0 has it too.

**How it showed.** Four current tablets in a local mesh each keep a live uplink to the archive. Then 200 kB reach the archive, and the uplinks carry 204 + 3 × 177 kB, against R21.
If the backlog is there before they dial, one tablet downloads it for all.

The tester also saw repeated uploads, which have no case. One tablet with two archives uploaded 400 kB as 720 kB. Four tablets with two archives, on one link of 20 kB/s, uploaded
800 kB as 1.5 MB, in 76 s instead of about 42 s.

**Cause.** `CrewRole` in `session/fetch/crew.rs` elects a leader only for a session's first download. Afterwards it delegates only relay data, and each session answers an `Inventory` with its own
`CatchUp`. The streams run at one speed, so none is cancelled for another path's progress.

**Open.** No code was tried. While a follower has a leader, its uplink could act as a standby (R32), and request what was announced only after 4 s without progress from a local peer.

**Test.** `progress/live_crew_mates_download_same_backlog`, an expected failure.
