# A clock that was reset to an earlier year took stamps into the future

**Found by** an independent tester of the core.

**How it showed.** A tablet whose clock was five years slow and a crew mate edited one field in turn. The mate's edit then beat a concurrent one that was made ten minutes later.

**Cause.** To the slow tablet every true stamp is years ahead, so `follow_in_block` chose a block of 256 s above it, and the next block at each turn. Only clocks before 2020 were known to be slow.

**Fix.** A clock that reads a date before this release uses no block longer than one second. A reset goes back to the date of the firmware, which is earlier. A clock that falls back to a later date [takes one block](bug-long-clock-error.md).

**Test.** `slow_clock_drives_stamps_ahead`, and `a_reset_clock_keeps_the_stamps_in_the_present` in clock.rs.

**Cost.** The edits of such clocks are [ordered coarsely](bug-reset-clocks-misorder-edits.md) among each other.
