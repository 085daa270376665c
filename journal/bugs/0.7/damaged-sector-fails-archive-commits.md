# One damaged sector failed an archive's commits

**Found by** a tester, on real nodes.

**Showed as** two commits with `storage_failed`, after 512 zeroed bytes in entries that the log mirror did not have yet.

**Cause.** The copy before a commit stops at the first damaged run. The sector had ten, and a commit had four attempts. The idle copy passed one run a minute.

**Fix.** An attempt that finds a new damaged range does not count, and the idle copy resumes after each recovery.

**Test.** `progress/damaged_sector_fails_archive_commits`.

**Cost.** That commit waits for one flush for each damaged run. Not measured.
