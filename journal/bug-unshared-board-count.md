# U6, U7: `unshared_board_count` was wrong in both directions

**Found by:** independent model testers of the console and of operations.

**Symptom:** Any meeting set it to 0, also one in which the peer did not learn of the board. An archive counted other devices' new
boards.

**Cause:** Each meeting cleared the set, and each activation of an empty board added to it.

**Fix:** It has only boards that this device created. A board leaves it when a peer lists it in its directory or confirms its
name, or when a meeting with an archive is complete.

**Test:** `answers/unshared_board_counted_as_shared`, and `a_board_is_unshared_until_a_peer_has_its_name`.

**Cost:** Not measured.
