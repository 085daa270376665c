# A closing ended the relaying of its board's alerts

**Found by** reading the code, after the review's `safety/closing_passes_alert_through_other_crew` had been fixed by keeping a closed board in the alert scope.

**How it showed.** A crew had left a closed board before its alert arrived. A relay that met the crew only afterwards, and the archive only on an uplink, never brought the alert.

**Cause.** On an uplink a relay takes the archived alerts of its neighborhood, which has only the boards that tablets show.

**Fix.** A tablet names such boards to each relay, in `LeftBoards`, and the relay adds them to its carried tier. They stay out of the neighborhood, so that no history or snapshot of them travels.

**Test.** `a_relay_that_meets_a_crew_after_a_closing_downloads_the_alerts_of_that_board`.

**Cost.** A few bytes for each such board in each meeting between tablets, for 30 days. Not measured.
