# T1: stale tablets stayed stale in live sessions with a current gateway

**Found by:** the project's audit, in `gateways-live` with seed 2701, in about one run of three.

**Symptom:** Under steady writes, tablets were still stale after 150 s beside a gateway that showed all their boards.

**Cause:** A session replaced a blocked snapshot once per interval. Every such request, also for another device, multiplied that
interval by four, up to 300 s, and restarted it. A trace showed one board at the same old cut throughout, after one early request
without effect.
In another trace the gateway itself waited that long, with snapshots that began with a stale tablet's pieces.

**Fix:** A needed board's blocked snapshot is replaced in any round in which the peer shows that board at a later cut. The
gateway's excess over its budget in the first report is probably K42. The failure of `gateways-archive-loss` with the same seed did
not recur, on 0.4.0 either. Its symptom is that of bug-cached-boards-block-uploads.md.

**Test:** `a_live_session_replaces_blocked_snapshots_as_soon_as_the_peer_shows_later_ones`.

**Cost:** Not measured.
