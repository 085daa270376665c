# The identity, the saved peers and the followed assignments had no second copy

**Found by** the list of known limits of 0.6.0, and the list of durable values.

**Showed as** a node that did not start, or started without its saved peers or assignments, after damage to one file.

**Cause.** Each had one file.

**Fix.** `redundant_file` keeps `NAME.copy`. The file decides while it is intact, and each start repairs the other one. A change writes both before it renames either. No signature covers the private key, so loading now compares it with the certificate; a damaged key would otherwise have replaced the good copy.

**Test.** `a_start_restores_a_damaged_identity_from_its_copy`, `each_flipped_bit_and_truncation_is_repaired_or_reported`, `safety/damaged_tablet_answers_like_twin`.

**Cost.** Up to three more files. Deleting `identity.pem` no longer removes the private key from the directory.
