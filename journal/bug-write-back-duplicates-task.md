# The write-back of a retried delete duplicated a task, or undid a later delete

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** A restored tablet retried a `delete`, and a crew mate moved or deleted that task ten minutes later. It then showed twice, or came back.

**Cause.** The [write-back](bug-retry-after-trimmed-return-reverts-edit.md) created the item again with a new birth, which no operation on the old one reaches.

**Fix.** It writes a location key for the same birth, with the successor of the stamp of the delete.

**Test.** `write_back_duplicates_moved_task`, `write_back_revives_deleted_task`, and `write_back_applies_on_0_4` for a supply and for peers of 0.4.0.

**Cost.** Not measured.
