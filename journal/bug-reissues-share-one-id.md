# Two reissued transactions could get one id

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the write-off of 8,000 transactions, one reissue was missing on every device but its author.

**Cause.** A reissue's id is a hash of 32 bits, and the second entry was dropped as a duplicate.

**Fix.** Of the written-off ids with equal hashes, all but the lowest take a second hash. An archive refuses a later write-off of a lower id with the hash of an earlier one, since that would change a reissue's id.

**Left.** That one refused transaction cannot be written off. Writing off a device's transactions in ascending order avoids it.

**Test.** `reissues_share_one_id`, and a unit test in `state/write_offs.rs`.

**Cost.** Deriving an id hashes all written-off ids. Not measured.
