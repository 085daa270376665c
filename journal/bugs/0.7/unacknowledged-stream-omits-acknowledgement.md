# The stream of unacknowledged alerts omitted the acknowledgement

**Found by** the review of 0.6.0, and again by a tester after the removal events were added.

**How it showed.** A follower of `unacknowledged=true` got no event when an alert was acknowledged, or removed after that, so it kept the alert until it reconnected.

**Cause.** The stream filtered each event by the alert's new state.

**Fix.** It keeps the ids that it has sent, and passes the one event with which each leaves the list.

**Tests.** `answers/unacknowledged_stream_keeps_acknowledged_alert` and `a_follower_gets_the_listed_alerts_and_then_each_change`.

**Cost.** One id in memory for each follower and unacknowledged alert. Not measured. A client must check `is_acknowledged` before it treats an event as a new alert.
