# A write-back undid a request, or beat a later edit

- **Found by** an independent model tester of the [write-back](bug-retry-after-trimmed-return-reverts-edit.md), before any release had it.
- **Symptom.** After a restore and a retry, a field returned to its value from before the request, or lost an edit from after the retry.
- **Cause.** The first version took the latest other value from the log. That missed the boards that the tablet had left, and took a retry with a lower stamp for the first commit.
  A write-back that moved a task also got the time of its latest field.
- **Fix.** The search of the log is removed. A device writes back only what it showed when the retry overwrote it, only if that is later than the first commit, and directly after the retry's stamp.
- **Test.** The regression cases `write_back_after_leave_reverts_request`, `write_back_reverts_first_commit` and `write_back_beats_later_edit`.
- **Cost.** A retry beats the edits that its device has not shown, as in 0.4.0.
