# A closing ended the relaying of its board's alerts

**Found by** reading the code, after the review's `safety/closing_passes_alert_through_other_crew` had been fixed by keeping a closed board in the alert scope.

**How it showed.** A crew had left a closed board before its alert arrived. A relay that met the crew only afterwards, and the archive only on an uplink, never brought the alert.

**Cause.** On an uplink a relay takes the archived alerts of its neighborhood, which has only the boards that tablets show.

**Fix.** A tablet names such boards to each relay, in `LeftBoards`. The relay adds them to its carried tier, and passes them on as far as a neighborhood reaches. They stay out of the neighborhood, so that no history or snapshot of them travels.
A closed board that an assignment removes also keeps its 30 days, in place of 48 hours. The clock of alerts now runs while such a board is in the scope, also without any alert.

**Tests.** `a_relay_that_meets_a_crew_after_a_closing_downloads_the_alerts_of_that_board`, `an_assignment_does_not_shorten_the_delivery_on_a_closed_board` and
`left_boards_add_no_bytes_to_a_repeated_meeting_or_after_their_alerts_have_expired`.

**Cost.** A few bytes for each such board and their confirmation, once a day between two tablets, for 30 days. Not measured on a fleet.
