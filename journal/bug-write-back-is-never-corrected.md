# Open: a late concurrent edit keeps an archive from correcting its write-back

**Found by** an independent model tester of the fixes of retries.

**How it showed.** The archive wrote back a mate's `started`, and then received an edit that was concurrent with the first commit. The mate's later `done` never won. 0.4.0 loses that edit too, unless it follows the retry in the same second: that form is a regression.

**Cause.** [The rule for a copy behind a stamp](bug-fast-peer-keeps-retry.md) can turn false as entries arrive, and corrections depend on it too. That fix stays, because its trigger is more common.

**Fix.** None, and no code was tried. Left to try: always correct a target whose winner is a write-back.

**Test.** `write_back_stays_over_later_edit`, an expected failure. The form within one second depends on timing, and has no case.

**Cost.** None.
