# K29: `init` erased the device register, so an index was given twice

- **Found by** an independent model tester of operations.
- **Symptom.** With `authority.pem` kept elsewhere, `enroll` advised `init`, which emptied `devices.json`. With the key back, index 0 was given again.
- **Cause.** `init_fleet_with_seed` took only the key as the sign of a fleet.
- **Fix.** `init` refuses a directory whose register has devices or cannot be read. Both commands say to put the key back.
- **Test.** `init_keeps_the_register_of_a_fleet_whose_key_is_elsewhere`, and the regression case `init_erases_register`.
- **Cost.** Not measured.

## A register that is restored from an older copy

An independent tester showed that a restore of `devices.json` alone can be handled. The file `next-index` now keeps the indexes unique then, which the
regression case `restored_register_repeats_index` checks.

For a restore of the whole directory, no fix exists within the promises.
`enroll` reads only the fleet directory, and a restored one is byte for byte a directory in which the later
enrollments never happened. So it must behave alike in both, and can avoid the lost indexes only by chance. Random indexes would make a collision
unlikely but not impossible, and would end the consecutive indexes that `enroll_devices` documents and that cuts are compressed for.

The regression case `restored_fleet_directory_repeats_index` shows what remains open, as an expected failure.
