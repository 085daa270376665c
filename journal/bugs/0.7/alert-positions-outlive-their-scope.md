# A position in a log of alerts outlived its scope

**Found by** the review of 0.6.0, in its tests of clients and its record of requests.

**How it showed.** A restored archive never got the alerts of a board that a tablet first relayed and then joined. A joiner got a board's latest alert last, after four windows of 30 kB.

**Cause.** Only a tablet's own tier restarted when its scope grew. An archive's position passes the threads that a tablet withholds, and the archive does not know that tablet's scope. The express position
had no scope at all, and a session advanced it before it knew the peer's boards. The first case had stopped failing through the probe of the latest kilobyte, which needs a relaying tablet.

**Fix.** Archived threads that enter a tablet's own scope get new positions, and a live upload follows the scope. The express restarts with the own tier, skips what the earlier scope has brought, and
reports its position only once it has searched with the peer's scope. A restart also forgets what the session has carried, since the peer may have evicted that.

That alone starved windows of 2 kB, since a tablet to which nothing had been withheld named its scope only on request, behind the express. It now always names it.

**Tests.** `progress/joined_board_alerts_never_reach_restored_archive`, `progress/joiner_gets_latest_alert_last`, `a_restored_archive_gets_the_alerts_of_a_board_that_a_relay_joins` and
`a_joiner_gets_the_latest_alert_first_wherever_earlier_meetings_were_cut`. The seeded `a_complete_meeting_leaves_no_listed_record_behind` no longer exempts archives.

**Cost.** A tablet that joins a board sends the alerts that it had relayed on it once more to each peer that takes them. Not measured.
