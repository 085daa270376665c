# K4: a recovery forgot revocations

- **Found by** independent model testers of storage and of the design.
- **Symptom.** After a rebuild or damage to the write-ahead log, a revoked tablet synced, read and wrote again.
- **Cause.** Notices were only in the database. Each caller added its own mirror records, so whatever had no such call had no second
  copy.
- **Fix.** `RecoveryState` lists what entries do not determine: notices, names, the replica set with hidden and retained boards, and
  pinned dots. Each flush mirrors its difference from the last one, and the same function completes the mirror at a start.
  `commit-count` now carries the format version, so the first start after an upgrade completes the mirror of an earlier release. A
  store that is damaged before that start still loses its notices until a peer sends them.
- **Test.** `a_recovery_keeps_revocations_and_counts_a_reissue_once`, `notices_outcomes_and_created_boards_survive_each_recovery`, and
  the regression cases `revocation_after_rebuild`, `log_damage_forgets_revocation` and `damage_after_upgrade_forgets_revocation`.
- **Cost.** Not measured.
