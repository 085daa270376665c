# A tablet left a closed board that it had just joined

**Found by** the list of known bugs of 0.6.0. 0.5.0 kept the board under right clocks.

**How it showed.** A tablet joined a closed board without `keep_closed`, got an open copy from a holder, and left the board when the closing arrived.

**Cause.** 0.6.0 removed all clocks from the rule, because a fast tablet kept boards that were closed after its join. No message orders the two, so every closing of an open copy counted as later.

**Fix.** A join without `keep_closed` records its time, and a closing that is dated no later keeps the board. Two rules limit the clock's part:

- The clock of the peer that serves the snapshot is an upper bound of the join's time. So one fast tablet keeps no later closing, which was the fault of 0.5.0.
- The time is dropped once the board has all that the archives had at the join. An archive that is cut off from another does not prove that, which 0.5.0 had assumed.

**Test.** `progress/default_join_keeps_board_closed_earlier`. `progress/fast_clock_keeps_closed_board` still passes.

**Left.** Until then, a closing from a slow clock keeps the board, and so does one in the same second as a join from a tablet. A slow clock of the joiner or its peer leaves it. `keep_closed` is exact.

**Cost.** Two journal events for each joined board. Not measured.
