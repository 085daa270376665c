# A meeting with an archive was complete before the entries of a second request were exchanged

**Found by** the audit's campaign `compaction`, in about one of 30 runs on a loaded machine. A review of the code found the second cause.

**How it showed.** After a complete meeting with an idle archive, a tablet had `unarchived_count` 1. The entry was a repair that its download had caused.
The archive's store had it, so only the confirmation was missing.

**Cause.** News or a finished join makes a tablet ask for its boards a second time. The final check (`fetch/final_check.rs`) relied on that response in two wrong ways.

1. An archive holds the response only while its own request for the tablet's entries is open. If the tablet's inventory and request arrived together with the end of any
   upload, the archive's round was not idle, and did not ask twice. The next round began one poll later, after the response. The tablet then sent the entry together with
   `Synced`. The stores of the failed run fit this order; it has no record of its messages.
2. A meeting does not wait for a later round, but that round's response replaced the final check. If it deferred repairs, the tablet sent `Synced` without them.

**Fix.** After a new inventory, an archive asks for the entries that it shows in the current round, up to `MAX_REQUEST_COUNT` times. Only a response that the meeting waits for replaces
the final check.

**Tests.** In `meetings/repairs.rs`, one for each cause: `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` and
`the_repairs_that_a_second_round_defers_arrive_in_the_same_meeting`. Both fail without the fixes.

**Cost.** One more round trip in a meeting in which a later round follows a write or an upload. Not measured.
