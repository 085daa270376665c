# A tablet that was restored from a sparse copy had no disk reserve

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a full disk it refused 100 of 100 small commits, and kept 20 MB of relay data. 0.4.0 has it too.

**Cause.** A start took the length of `store/reserve` for allocated space, although the copy had only holes.

**Fix.** A start counts only the allocated bytes, and so allocates the rest.

**Test.** `sparse_restore_has_no_reserve`.

**Cost.** None.
