# A retried closing of a board undid its reopening

**Found by** an independent model tester of storage and retries.

**How it showed.** A restored tablet showed its closing and the reopening, retried the closing, and met an archive. The board stayed closed.

**Cause.** The tablet left the closed board before its [write-back](bug-retry-after-trimmed-return-reverts-edit.md), which needed the slots. A closing also lists fingerprints of the items, so after any edit its copies did not count as one request.

**Fix.** A write-back is built from the retry alone, also for a board that was left. A tablet leaves no closed board while one may follow, and the comparison omits fingerprints.

**Test.** `repeated_close_is_not_written_back`, and `a_retried_rename_and_closing_keeps_the_later_name_and_reopening`.

**Cost.** Not measured.
