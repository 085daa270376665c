# K29: `init` erased the device register, so an index was given twice

- **Found by** an independent model tester of operations.
- **Symptom.** With `authority.pem` kept elsewhere, `enroll` advised `init`, which emptied `devices.json`. With the key back, index 0 was given again.
- **Cause.** `init_fleet_with_seed` took only the key as the sign of a fleet.
- **Fix.** `init` refuses a directory whose register has devices or cannot be read. Both commands say to put the key back.
- **Test.** `init_keeps_the_register_of_a_fleet_whose_key_is_elsewhere`, and the regression case `init_erases_register`.
- **Cost.** Not measured.

## A fleet directory that is restored from an older copy

- **Found by** an independent model tester of operations.
- **Symptom.** Two devices got one index.
- **Cause.** The copy has no record of the later enrollments.
- **Fix.** `next-index` records the inode and the change time of `devices.json`, which no copy preserves. If they differ, or release 0.4.0 wrote the register,
  `enroll` skips a random 65,536 to 1,048,575 indexes, and then continues consecutively. So the first restore repeats no index unless it lost over 65,536 enrollments.
- **Test.** `restored_fleet_directory_repeats_index`, `restored_register_repeats_index` and `a_fleet_directory_that_is_overwritten_by_its_backup_gives_new_indexes`.
- **Cost.** Larger indexes after a restore, a move or an upgrade. Their bytes on the wire were not measured.

Two restores of one backup that enroll m and n devices overlap with a probability of about (m + n) in 983,000. A rollback of the whole file system keeps inodes and
times, so `enroll` cannot tell it from a directory in which nothing else has happened.
