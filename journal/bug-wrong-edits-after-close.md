# K79: `edit_after_close` listed every unedited item, or missed a delete

**Found by** an independent model tester of items.

**How it showed.** A second closing that beat a concurrent reopening listed 20 of 20 items. The delete of a suffixed item was not listed.

**Cause.** A reopening removes the fingerprints, and closing a closed board wrote none. A fingerprint hashes the shown id, whose suffix comes and goes. The hashes of removed ids were a set, so equal hashes counted once.

**Fix.** A repeated closing writes the first closing's fingerprints again. A slot matches a fingerprint under either of its two ids, and the hashes are counted. Only a slot that shares its id tries the suffixed one: trying it for all took the fingerprints of 31 of 30,000 other items, which `a_board_whose_fingerprints_fill_several_fields_closes` showed.

**Test.** `repeated_close_lists_every_item`, `suffixed_delete_after_close_not_listed`.

**Cost.** Not measured.
