# A request on the second board of a repeated creation counts twice

**Found by** a tester, on real nodes.

**Showed as** a supply of 34 instead of 37, after a restore and two retries.

**Cause.** The repeated creation returns another id, so the next request has other operations and is no copy.

**Fix.** Open. Derived ids passed the case, and were [withdrawn again](../../decisions/request-identity.md#the-second-attempt). Not attempted: the comparison of copies could treat the boards of a `DuplicateBoards` notice as equal.

**Test.** `safety/retry_on_duplicate_board_draws_twice`, an expected failure.

**Cost.** None.
