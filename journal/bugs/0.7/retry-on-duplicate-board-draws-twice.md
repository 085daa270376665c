# A request on the second board of a repeated creation counts twice

**Found by** a tester, on real nodes.

**Showed as** a supply of 34 instead of 37, after a restore and two retries.

**Cause.** The repeated creation returns another id, so the next request has other operations and is no copy.

**Fix.** A repeated creation [returns the same board](retried-board-creation.md).

**Test.** `safety/retry_on_duplicate_board_draws_twice`.

**Cost.** That of the derived ids.
