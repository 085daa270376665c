# The reissue of an archive's own transaction had only one copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a second restore, the reissued draw was gone and later edits were held back.

**Cause.** The tablet that had pinned the original evicted the reissue.

**Fix.** It pins the reissue too.

**Test.** `reissue_of_archive_entry_is_not_pinned`.

**Cost.** Not measured.
