# `history device --since 1h` ignored the node's clock offset

**Found by** an independent model tester of the clients.

**How it showed.** With `--clock-offset-s=-7200` it printed "No changes." just after a commit.

**Cause.** The duration was subtracted from the command's system clock.

**Fix.** It is subtracted from the node's `now_s`.

**Test.** `since_ignores_clock_offset`.

**Cost.** One status request.
