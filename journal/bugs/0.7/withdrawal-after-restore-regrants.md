# A withdrawal after a restore undoes itself and the earlier one

**Found by** an independent tester, on real nodes.

**How it showed.** `withdraw first`, a restore of the archive and the fleet directory, and `withdraw second`. Both devices were then members on every node, and read later values.

**Cause.** A key was named by a counter, which the restore repeated. Each rotation gave that key to the device that the other withdrew, and a grant won against a withdrawal of its epoch.

**Fix.** Each rotation has a random id and a key of its own. A withdrawn device is a member again only once it is given the key of its withdrawal, and members seal under the
combination of all latest keys. See [the decision](../../decisions/concurrent-key-rotations.md).

**Test.** `safety/withdrawal_after_restore_regrants_device`, and `withdrawals_from_copies_of_the_fleet_directory_both_hold_until_a_later_grant`, which also checks that neither device can decrypt.

**Cost.** By the format, a value's header has 19 bytes before the first rotation and 23 after it, instead of 20. A withdrawal grows by about 40 bytes. Time was not measured.
