# The write-ahead log took the whole reserve, and every later write was refused

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** With 1 MiB free, writes failed after 247 small draws, although the database had 40 kB.
- **Cause.** A checkpoint waited for 4 MiB of log whatever the free space, and then had no space itself.
- **Fix.** While the disk is full, a checkpoint follows each commit.
- **Test.** The regression case `log_uses_up_reserve`.
- **Cost.** Further syncs for each commit on a full disk. Not measured.
