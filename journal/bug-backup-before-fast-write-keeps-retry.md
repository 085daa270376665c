# A retry stayed if the backup predated a fast clock's write

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A peer's clock was an hour fast, and the retry came after 20 minutes. It overwrote a crew mate's edit for good, as on 0.4.0.

**Cause.** By the code, `group_repeated_requests` sorts the copies by their entries' stamps. The future stamp raises only that of the first commit, which is then marked as the retry.

**Fix.** Copies with the same targets are sorted by the stamps of their writes, if all of those agree. The [rule for a copy behind a stamp](bug-fast-peer-keeps-retry.md) still applies.

**Test.** `backup_before_fast_write_keeps_retry`, and `a_first_commit_behind_a_future_stamp_precedes_a_retry_with_a_lower_entry_stamp`.

**Cost.** Not measured.
