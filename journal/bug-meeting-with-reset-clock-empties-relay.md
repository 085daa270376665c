# A relay that had a meeting under a reset clock lost its history at the correction

**Found by** an independent model tester of the fixes of relays.

**How it showed.** The relay's clock was 30 days slow for two meetings with an archive. After the correction it had dropped an edit that it carried, and three meetings did not bring that to the tablet.

**Cause.** Retention checkpoints are dated no earlier than the latest archive time. The first delivery under the reset clock removed that time for being in the future, so the next checkpoint had the reset time.

**Fix.** The removed time still dates checkpoints, until the present clock has run for a retention period. It cannot count for good, since the archive's clock may have been the wrong one.
A second tester found that a second reset replaced it by a time that the first had limited. The greater one now stays.
A third found that a correction between two resets dropped it, and without an event. It now expires only while it is ahead of the clock, through the event `RemovedNewsExpired`.

**Test.** `meeting_with_reset_clock_empties_relay`, `second_clock_reset_empties_relay` and `corrected_clock_reset_empties_relay`.

**Cost.** After all clocks are set back, history expires up to one retention period later.
