# K49: two peers' partial frames displaced each other

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** Two tablets that each uploaded 250 kB to a gateway in alternating windows never finished.

**Cause:** A device other than an archive stored one partial frame for all peers.

**Fix:** It stores one for each peer, and also the latest from any peer, and names both at the start of a session. A part is
stored again after a more urgent frame has passed.

**Test:** `progress/two_large_frames_displace_each_other`, `progress/gateway_keeps_one_partial_upload`.

**Cost:** A tablet writes a partial frame twice. Not measured.
