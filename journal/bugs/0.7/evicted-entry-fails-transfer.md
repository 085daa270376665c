# An eviction failed a session with "a transfer repeats entries that the log lacks"

**Found by** the [run of 4,000 tablets](../../decisions/whole-fleet-0.7.md), in 2 of 22,914 sessions with an archive.

**Cause.** A tablet subtracts from a state transfer the entries that it has shown since its request. It checked in its view that they are whole, and then read them from the log, which can be
later than that view. An eviction in between was taken for a malformed message. A shared transfer already allowed for that.

**Fix.** The tablet then subtracts nothing. The replica drops the overtaken transfer, and the session asks again.

**Cost.** One more request in that case.

**Test.** `a_transfer_survives_the_eviction_of_an_entry_that_was_shown_since_its_request`.
