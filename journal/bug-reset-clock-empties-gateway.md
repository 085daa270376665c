# A reset clock and its correction made a relay drop all that it carried

**Found by** an independent model tester of the core.

**How it showed.** A gateway restarted with its clock 30 days behind, which was then corrected. It held nothing afterwards, and its tablet did not get an edit that it had downloaded. 0.4.0 does the same.

**Cause.** Its last meeting with an archive looked old, so it left its boards. Each of the two jumps ended a period of its neighborhood, and the first expired all requests. The retention checkpoint from the wrong clock expired with the correction.

**Fix.** A gateway [keeps its boards](bug-simulated-relays-leave-devices-behind.md) without a recent archive. A backward jump expires no neighbor and no join request. Checkpoints and refill requests are dated no earlier than the latest news of an archive. A clock that jumps ahead by more than the retention period still expires relay data, since the device cannot tell that from having been off.

**Test.** `reset_clock_empties_gateway`, and `a_relay_keeps_what_it_carries_through_a_reset_and_a_correction_of_its_clock`.

**Cost.** While its clock is behind that news, a device expires no history. The relay budget still applies.
