# A void copy with an equal stamp made holders differ

- **Found by** the independent test of the core of 0.6.0, twice in about 1,550 runs.
- **Showed as** a task that stayed pending on one holder, without another device's value, after a retry in the second of that write.
- **Cause.** Boards removed every copied version with the stamp of a void write. A holder that had applied a move before the void copy arrived had kept it.
- **Fix.** [A version names its transaction](../../decisions/version-dots.md).
- **Tests.** `a_move_keeps_a_value_that_has_the_stamp_of_a_void_copy`, `safety/retry_with_equal_stamp_keeps_task_pending`.
- **Cost.** 13% of a catch-up's bytes.
- **Left.** Values that an earlier release has written name no transaction, so the old rule applies to them. The expected failures `safety/released_retry_with_equal_stamp_keeps_task_pending` and `safety/released_written_off_value_follows_move` show that.
