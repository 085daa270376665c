# A request on the second board of a repeated creation counts twice

**Found by** a tester, on real nodes.

**Showed as** a supply of 34 instead of 37, after a restore and two retries.

**Cause.** The repeated creation returns another id, so the next request has other operations and is no copy.

**Fix.** Open. Derived ids passed the case, and were [withdrawn again](../../decisions/request-identity.md#the-second-attempt). A comparison that treats the boards of a `DuplicateBoards` notice as equal passed it too, and [hid acknowledged edits](../../decisions/request-identity.md#comparing-duplicate-boards-as-equal).

**Test.** `safety/retry_on_duplicate_board_draws_twice`, an expected failure. A fix must also pass `safety/edit_on_duplicate_board_vanishes`.

**Cost.** None.
