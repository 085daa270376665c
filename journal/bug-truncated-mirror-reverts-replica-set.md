# A first fix of the mirror took its truncation for lost commits

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** After an earlier rebuild, a truncated mirror made the tablet leave a board that it had joined since.
- **Cause.** The mirror then ended with a higher commit count of the replaced database, so its outdated replica set was restored.
- **Fix.** `commit-count` has the mirror's length, and only counts beyond it are compared. It is synced at the end of a recovery and
  whenever the mirror is completed or trimmed.
- **Test.** The regression case `truncated_mirror_reverts_replica_set`.
- **Cost.** Not measured.
