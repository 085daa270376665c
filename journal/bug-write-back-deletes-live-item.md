# An archive's write-back deleted a live item, and many retries slowed the archive

**Found by** an independent model tester of [that fix](bug-retry-beats-unseen-edits.md), before any release had it.

**How it showed.** A retry brought a deleted item back, a user edited it, and the archive deleted it. Or a user deleted the original of a retry's second item, and the archive deleted the second.
After 1,000 retries and 12,000 edits of one field, an edit and a meeting took 0.58 s instead of 0.05 s.

**Cause.** The archive restored the state without the retry, although users had acted on the state with it. It also read all versions of a field for each retry.

**Fix.** No write-back deletes an item, unless a user's delete has [beaten every retry](bug-write-back-beats-later-delete.md). A condition on the log cannot replace that, since the user's transaction can arrive after the write-back.
The archive reads only the latest versions of a field, once, and shares the walks of the causal past among the retries of one writer.

**Test.** `write_back_deletes_edited_item`, and `the_item_of_a_retried_create_is_never_deleted`. No test measures the time.

**Cost.** A second item stays, as does an item that a retry or a write-back has brought back after a delete. So do the other writes of that retry. `retried_create_leaves_second_item` is an expected failure.
