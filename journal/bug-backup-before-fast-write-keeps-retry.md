# Open: a retry stays if the backup predates a fast clock's write

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A peer's clock was an hour fast, and the retry came after 20 minutes. It overwrote a crew mate's edit for good, as on 0.4.0.

**Cause.** By the code, `group_repeated_requests` sorts the copies by their entries' stamps. The future stamp raises only that of the first commit, which is then marked as the retry.

**Fix.** None, and no code was tried. Left to try: sort by the stamps of the writes.

**Test.** `backup_before_fast_write_keeps_retry`, an expected failure.

**Cost.** None.
