# The notices of repeated requests stalled short meetings without end

**Found by** the independent review of 0.6.0.

**Showed as** a tablet of another crew that got no edit in 20 windows of 30 kB after 8 retries of 60 creates, and none in 200 windows after 3,000 retries. One new notice also resent a 64th of all notices.

**Cause.** A frame had 16 notices of any length, and could not resume. A bucket that differed was sent from its start in each meeting.

**Fix.** The peers [compare ranges of keys](../../decisions/notice-exchange.md), and send only the missing notices, revocations first. Above 1 kB they travel compressed, in the chunks that long responses use. A statement no longer names a bucket.

**Test.** `progress/few_retries_need_unbroken_window`, `progress/retry_notices_block_every_window`, and `notices` in the meeting tests.

**Cost.** Where both sides have notices and those differ, about one more round trip for each factor of 256 in their number. Not measured on a real link.

The notices of other boards [no longer precede](retry-notices-delay-other-boards.md) a tablet's edits.
