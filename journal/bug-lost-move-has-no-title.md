# U9: a crew whose move lost saw an id instead of the task's title

**Found by** an independent model tester of the console.

**How it showed.** The conflict showed 24 digits, and "device 2" as the mover.

**Cause.** The task's values had left for a board that the crew does not store. A tablet got names only from certificates and reports.

**Fix.** The title is taken from the move in the log. A tablet records up to 128 unnamed authors of moves on its boards. Once a board has a lost move, it asks each peer for their names, with `DeviceNameRequest`. A relay that lacks a name asks its own peers.

Open: such a relay brings the name only on its next round trip, and a peer of 0.4.0 gives none. Sending a name with every move was not tried: it would add bytes to meetings that have no conflict.

**Test.** `conflicts.test.js` of the console, `unmet_mover_has_no_name` and `mover_name_crosses_relay`. `relayed_mover_is_named_late` is expected to fail. In 25 random histories with kills and a tablet of 0.4.0, 41 of 205 lost moves had no name before the fix, and none after it.

**Cost.** Two messages and a feature bit. A meeting takes one more round trip while a board has a lost move and a mover is unnamed, or while a relay has a request. A fetched name is as trustworthy as a report: the peer vouches for it, and a certificate replaces it. The time for parsing received entries was not measured.
