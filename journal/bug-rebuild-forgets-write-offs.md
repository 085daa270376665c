# K21: a rebuild forgot write-offs

- **Found by** an independent model tester of storage.
- **Symptom.** Devices differed for good, or a reissued draw counted twice.
- **Cause.** The rebuild salvaged placeholders and reissues, but not the notice that gives them their meaning.
- **Fix.** Notices are mirrored, and restored before any entry. `recover_entries` skips placeholders and reissues whose write-off it
  lacks, as a meeting does.
- **Test.** `a_recovery_keeps_revocations_and_counts_a_reissue_once`, `a_reissue_without_its_write_off_is_not_recovered`, and the
  regression cases `write_off_after_rebuild` and `reissue_doubled_after_rebuild`.
- **Cost.** Not measured.
