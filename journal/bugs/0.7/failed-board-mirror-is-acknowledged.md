# A commit was acknowledged although the board mirror had failed

**Found by** the design review of 0.6.0, by reading.

**Showed as** an acknowledged commit that the loss of the database hid, after writes or syncs of the board mirror had failed.

**Cause.** Both failures were only logged.

**Fix.** The board mirror remembers that it lacks received data, or that a sync has failed. A commit then writes it anew, and gets `outcome_unknown` if that fails too, as it does for the mirror.

**Test.** `safety/failed_board_mirror_is_acknowledged`.

**Cost.** No write is acknowledged while neither that file nor a new one can be written. The writes still take effect.
