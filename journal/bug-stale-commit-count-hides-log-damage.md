# K15: a stale `commit-count` hid damage to the write-ahead log

- **Found by** an independent model tester of storage.
- **Symptom.** Acknowledged draws were gone although the mirror had them.
- **Cause.** Revoking a failed recovery commit lowered the count, and a run without commits never raised it after a power loss.
- **Fix.** A recovery first syncs a count that no database reaches, and replaces it only at its end. Completing the mirror writes the
  count, and the mirror has a synced one of its own.
- **Test.** The regression cases `failed_sync_during_log_recovery` and `log_damage_after_idle_run`.
- **Cost.** Not measured.
