# Open: a tablet in a chain of live sessions asks for snapshots late

**Found by** an independent model tester of replication, in random chains of live sessions.

**How it showed.** A tablet three or more hops from an archive stayed behind for over 200 s while all sessions were open.

**Cause.** A relay on the way has the missing entries below its `relay_floor`, for example after `compact`, so it never downloads them. Only its direct
peers get `Stale`. A tablet further on asks for snapshots after two more meetings with news (`State::update_lag`), and a live session counts a meeting
every 600 s. That makes about 20 minutes.

The states of four of six random histories fit this cause. In a fifth the tablet had snapshots at different cuts, which it also notices only at a meeting.
The sixth is not explained. With wall clocks advanced by a minute each second, all six ended within 350 s. An archive sends news every 159 s.

**Fix.** None was tried. Counting meetings sooner could make a tablet ask for snapshots while a slow uplink still downloads its history.
Passing a relay's floor on would need a new message.

**Test.** `live_tablet_delays_snapshot_request`, an expected failure.
