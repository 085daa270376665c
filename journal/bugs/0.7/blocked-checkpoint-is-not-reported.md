# A blocked checkpoint counted as a success

**Found by** the review of 0.6.0.

**How it showed.** Beside another process's read transaction the write-ahead log reached 129 MB, without a warning or `checkpoint_error`.

**Cause.** `wal_checkpoint(PASSIVE)` succeeds also if it copies nothing, and its row was discarded.

**Fix.** A checkpoint that leaves 24 MiB uncopied has failed.

**Test.** `answers/blocked_checkpoint_is_not_reported`.

**Cost.** A long backup of a busy node shows as `checkpoint_error` while it runs.
