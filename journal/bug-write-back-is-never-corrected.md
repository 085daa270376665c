# A late concurrent edit kept an archive from correcting its write-back

**Found by** an independent model tester of the fixes of retries.

**How it showed.** The archive wrote back a mate's `started`, and then received an edit that was concurrent with the first commit. The mate's later `done` never won. 0.4.0 loses that edit too, unless it follows the retry in the same second: that form is a regression.

**Cause.** [The rule for a copy behind a stamp](bug-fast-peer-keeps-retry.md) can turn false as entries arrive, and corrections depend on it too.

**Fix.** That rule no longer applies to a retry that has a write-back. A write that has beaten every retry is also restored over a write-back if the retries stay for any other reason.

**Test.** `write_back_stays_over_later_edit`, and `a_write_back_is_corrected_although_a_later_retry_on_its_item_stays` for an edit in the second of the retry.

**Cost.** Not measured.
