# A dead session counted as current after a suspend

**Found by** the review of 0.6.0, by reading.

**How it showed.** After hours of suspend, a session that got no reset had `is_current` for up to 50 s, and delayed the next dial.

**Cause.** `std::time::Instant` reads `CLOCK_MONOTONIC`, which stops during a suspend of Linux or Android.

**Fix.** The protocol's monotonic time and a session's silence use `boot_time::Instant`, which reads `CLOCK_BOOTTIME`. A suspend now has the effect of a paused
process. The status is right at once. The runtime's timers still omit a suspend, so an idle session ends at its next timer or commit.

**Test.** `answers/dead_session_is_current_after_suspend`, which advances only `CLOCK_BOOTTIME`. No real suspend was tried.

**Cost.** A suspend counts toward the age of the alerts that a device holds.
