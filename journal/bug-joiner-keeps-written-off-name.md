# A tablet that first heard of a board after a rename keeps that name after its write-off

**Found by** an independent model tester of the fixes of items.

**How it showed.** The archive and the tablet showed different names, with equal items.

**Cause.** The directory and snapshots carry the present name, which the receiver takes for the first.

**Fix.** While a tablet replaces its boards after a write-off, a different name in the snapshot of a board that it shows renamed becomes the first name. That shows only if the rename disappears.

An earlier attempt let a snapshot without a rename replace the receiver's first name once the fleet had any write-off. It was undone: a tester showed that the snapshot of a holder that had not heard of a rename then reverted the present name on relays, and redirected joins by name. Names in the directory have no stamps that would tell the two apart.

A tablet that has the name only from the directory [asks for it again](bug-names-of-unknown-age.md).

**Test.** `joiner_keeps_written_off_name`. `old_snapshot_reverts_name_on_relay` and `old_snapshot_redirects_join_by_name` show the faults of the attempt.

**Cost.** None.
