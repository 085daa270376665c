# Open: retried moves that exchange two tasks with one id stay

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A restored tablet repeated three such moves. A crew mate's later moves and edits were lost on all devices, as on 0.4.0.

**Cause.** Since [retries are grouped by first board](bug-namesake-blocks-write-back.md), each group waits for the other to free the id. That fix stays, because its trigger is more common.

**Fix.** None, and no code was tried. Left to try: use those groups only to drop the retries with a new item, and merge the rest by id.

**Test.** `retried_swap_stays`, an expected failure.

**Cost.** None.
