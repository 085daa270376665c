# Small meetings never measured an undeclared uplink

**Found by** an independent model tester of the core.

**How it showed.** On a link of 20 kB/s with under 25 kB of new fleet history in each meeting, a tablet downloaded all of that history: 259 kB in 16 meetings, against about 90 kB that are promised. No data is lost.

**Cause.** A measurement needs 1.5 s of data within one session, and the history is left out only after one.

**Fix.** Between a tablet and an archive, the sender adds up the samples of consecutive slow sessions. To keep out other links and disk syncs, a session counts only with a handshake above 30 ms and 200 ms of data,
which is about 7 kB at 20 kB/s. A fast session, one with less than half the round trip, or a restart of the sender starts the sum again.

Meetings with less data are still not measured: one late acknowledgement is the same on a slow link and on Wi-Fi with a slow disk, and the second must carry the history.

**Test.** `short_meetings_together_measure_an_undeclared_uplink` and `only_consecutive_slow_sessions_add_up_to_an_uplink`. `very_short_meetings_still_download_foreign_history_on_an_undeclared_uplink` is expected to panic.

**Cost.** A few words of memory for each peer.
