# The check of a join by name undid correct joins

**Found by** an independent model tester of the fixes of items, before the release.

**How it showed.** A tablet downloaded the right board and left it again: with a 502 if the peer had gone out of range, and with "several boards have that name" if the peer knew another board only by its earlier name.

**Cause.** [A fix](bug-join-by-name-misses-renamed-namesake.md) compared the peer's names after every join by name on an unmetered link, and any error of that left the added boards.

**Fix.** An open board that arrives under the name needs no comparison. Where one is made although nothing has refuted the name, a failed session leaves the join as it is.

**Test.** `join_by_name_leaves_board_when_peer_departs` and `join_by_name_refused_by_outdated_peer_name`.

**Cost.** None.
