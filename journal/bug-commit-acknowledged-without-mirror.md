# K14: commits were acknowledged without a durable copy in the mirror

- **Found by** an independent model tester of storage. The manual listed the case of a power loss as a limit.
- **Symptom.** One damaged file lost acknowledged transactions, if the disk had been full at their commit or the power had failed
  since.
- **Cause.** A failed append was only logged, and neither the mirror nor `commit-count` was synced.
- **Fix.** The mirror's space is written before the database commit, so a lack of it refuses the write. The records are synced before
  the reply, with the commit count, which reveals lost commits when `commit-count` is stale. Any other failed append is repeated with
  each commit and at a stop; it does not refuse writes, since the mirror is then the one damaged file. A mirror that is removed under
  the node is written again.
- **Test.** `notices_outcomes_and_created_boards_survive_each_recovery`, `a_mirror_that_is_removed_under_a_node_is_written_again`, and
  the regression cases `mirror_gap_on_full_disk` and `damage_after_power_loss`.
- **Cost.** A group of local commits takes two syncs instead of one. The median of 1,000 sequential commits over HTTP was 1.8 to 2.0 ms in three
  runs, against 1.2 to 1.8 ms for 0.4.0 (ext4 on an overloaded virtual machine; the new build was less optimized).
