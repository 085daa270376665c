# A newly granted device shows every value as U+FFFD after a cut meeting

**Found by** an independent tester, on real nodes. The fix that gave each rotation a key of its own caused it.

**How it showed.** A device that already stored a restricted board got its grant in a window of 30 kB, and showed each value as U+FFFD until a later meeting.

**Cause.** A grant has only the latest key, and the withdrawals have the earlier ones. Statements travel in the order of their hashes, and a grant alone made the device a member.

**Fix.** A device is no member until its keys lead to the group's first key. See [the decision](../../decisions/membership-requires-keys.md).

**Test.** `answers/grant_precedes_keys_of_history`.

**Cost.** The boards of a newly granted device appear once all earlier withdrawals have arrived. Time was not measured.
