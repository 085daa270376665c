# K60: a standby archive did not take over from a silent one for 155 s

**Found by:** an independent model tester of stress and limits.

**Symptom:** With its first archive paused, a tablet did not get an edit from its second.

**Cause:** An idle link does not show that it is silent, and the archive on standby announced news only every 159 s.

**Fix:** It announces news on the tablet's boards within 5 s, as on any uplink. The tablet asks only for what it still lacks 4 s later.

**Test:** `progress/standby_ignores_silent_archive`.

**Cost:** At most one inventory and one request every 5 s on the standby link, while the boards change. Not measured.
