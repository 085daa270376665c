# A relay with a slow clock dropped its latest download when the clock was corrected

**Found by** an independent model tester of the fixes of relays.

**How it showed.** A relay started with a reset or stopped clock after eight days without power, and met an archive. After the correction, three meetings did not bring a tablet an edit of the day before.

**Cause.** The [earlier fix](bug-meeting-with-reset-clock-empties-relay.md) dated history by the archive time from before the reset. Later ones are limited to the device's clock. It also took a reset to another date for elapsed time.

**Fix.** A device keeps the latest archive time without that limit. A retention checkpoint has the later of the two clocks as its date, and expires once both that clock and the device's own have moved by the retention period.
So a fast archive expires nothing either. Only an earlier archive time that arrives a retention period later replaces the kept one. Refill requests keep their clock.

**Test.** `reset_after_week_offline_empties_relay`, `stopped_clock_empties_relay`, `resets_to_two_dates_empty_relay`, and `a_relay_keeps_what_it_downloads_under_a_slow_clock_or_from_a_fast_archive`.

**Cost.** After an archive's fast clock is corrected, history expires up to one retention period later. The relay budget still applies.
