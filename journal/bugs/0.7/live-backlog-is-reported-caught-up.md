# A live session was "caught up" during a backlog

**Found by** the review of 0.6.0, on real nodes.

**How it showed.** While a live session downloaded 1.4 MB, `status` printed "caught up", and `is_current` was true at 7 of 15 announced transactions.

**Cause.** `is_current` was a state of the meeting's life cycle, which never returns to catching up.

**Fix.** A session also has `has_backlog`. It is set when a later response on the active boards announces or brings entries, and cleared once the view has that response and its continuations.
The status is current only without it. No backlog counts before the first catch-up has ended, so `is_current` first becomes true when it did.

**Test.** `answers/live_backlog_is_reported_caught_up`, and `a_live_session_has_a_backlog_until_the_boards_show_it`.

**Left.** A session knows of a backlog only when the response begins, one round trip after the announcement. A session that leaves the download to another has [its own fix](standby-session-is-current-during-backlog.md).

**Cost.** None on the wire.
