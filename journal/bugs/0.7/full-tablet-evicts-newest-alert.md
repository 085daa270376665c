# A full tablet evicted a new alert on arrival

**Found by** the review of 0.6.0, in its tests of limits. Its reading of the code also named the next two effects.

**How it showed.** A tablet with 4,096 acknowledged alerts, whose acknowledgements no archive had, never listed a new one. Relayed alerts made a tablet with 3,841 to 4,096 listed ones lose some.
A gateway could evict an unarchived alert of its tablets before an archived one, and never accepted it again, also after it had joined that board.

**Cause.** The ranking knew whether a thread held an own unarchived record, but not whether the user had seen it. Each eviction went down to 15/16 of the limit across all ranks.

**Fix.** Threads have classes: relayed, cached, seen, with an own unarchived acknowledgement, unacknowledged. A class loses threads only if the log exceeds the limit without the lower ones. Own unarchived alerts
are never evicted. A tombstone of an eviction ends when one of the alert's boards is joined.

The seeded test then found two faults in this fix. Acknowledgements that arrived before their alert were evicted as relayed, and never sent again (5 of about 300 seeds). The alert's arrival now restarts the own tier.
And a tablet's own unarchived alerts displaced unacknowledged ones (seed 368). They no longer count against those.

**Tests.** `safety/full_tablet_evicts_newest_alert`, `a_full_tablet_keeps_each_unacknowledged_alert`, `an_alert_that_a_gateway_has_evicted_returns_after_a_join`,
`eviction_takes_relayed_threads_first_and_unacknowledged_ones_last`, and the seeded `a_complete_meeting_leaves_no_listed_record_behind`, which now has small limits and closings.

**Cost.** A tablet whose listed alerts are near the limit sorts its threads for each batch of relayed ones. Not measured.
