# The notices of one crew's retries delay the edits of another

**Found by** the independent review of 0.6.0.

**How it showed.** After 100 retries of 60 creates, a tablet that does not store that board got no edit in two windows of 30 kB.

**Cause.** Every notice preceded all data.

**Fix.** A sender [postpones](../../decisions/notice-exchange.md#postponing-the-notices-of-other-boards) the notices that cannot change the requester's boards until it has answered the request on those.

**Left.** Every device still gets and keeps every notice. A join, and the data that a relay carries for others, still wait for them.

**Tests.** `progress/retry_notices_delay_other_boards`, and `notices` in the meeting tests.

**Cost.** While it has postponed notices, a sender reads the slots of the requester's boards once for each meeting, and its log beyond the requester's cut if it does not show them all. A comparison of many notices of one restore takes
about one more round trip. Nothing was measured.
