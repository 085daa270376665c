# T3: seed 502392 ends before a stale tablet's second round trip

**Found by:** an independent model tester of simulator seeds, with `ridgesync fleet campaign --relays-only --first-seed 502392 --seeds 1`.

**Symptom:** a tablet holds back four transactions of its crew mate at the end of the scenario.

**Cause:** they follow an entry of the archive. Retention is 6 hours, and both relays that had the entry meet the tablet later than that.
Only then does the tablet learn that it is stale. Its request for snapshots reaches the gateway, which never meets the archive again.
The checker expects delivery after the first round trip, which began while the tablet lacked nothing.

**Evidence:** with one more round trip appended to the scenario, or with the default retention period, nothing is undelivered.

**Not fixed:** the delivery is late, and neither lost nor stalled. To meet the checker's bound, every relay would have to carry
snapshots of all its neighbors' boards unasked, or keep history past the configured retention. The checker is unchanged, so the seed still fails.

**Attempt:** a trace showed that the gateway also dropped its board before the request arrived. It now
[keeps it](bug-simulated-relays-leave-devices-behind.md), but the seed still fails: that is only one of the tablet's two boards, and by then no relay has the archive's entry.

**Seed 1100884** has the same cause. The gateway learns that the entries are archived 65 hours before it meets the courier, and retention is 24 hours. The tablet behind the courier learns that it is stale in its last meeting.
With a retention of 48 hours the seed still fails. With 64 hours, or with one more round trip, nothing is undelivered.

**Seed 1201441** has it too. The tablet meets the gateway once, and only then does its request for snapshots reach a device with an uplink. With a second such meeting, or with the default retention period, nothing is undelivered.

**Second attempt:** a relay fetched, unasked, the snapshots of its direct neighbors' boards whose history it lacks. Seed 1100884 then passed, but 502392 still failed.
The relay cannot know whether a tablet has caught up elsewhere: for one that had, its metered meeting took 153,112 bytes instead of 947. That is undone.

**Test:** `expired_history_needs_second_round_trip`, an expected failure.
