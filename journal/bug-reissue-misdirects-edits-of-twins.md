# Open: a write-off and its reissue lose or misdirect an edit of a twin of 0.3.0

**Found by** an independent tester of the fixes of items.

**How it showed.** A reissued edit left its field removed. In another history a reissued move was undone, and the next edit showed on the twin. 0.4.0 fails both too.

**Cause.** Not established.

**Left.** The fixes of [unknown pasts](bug-unknown-past-redirects-operations.md) and of [twins' values](bug-write-off-restores-values-of-twin.md) change neither result. Nothing else has been tried.

**Test.** `reissued_edit_of_twin_is_lost` and `write_off_sends_move_and_edit_to_twin` are expected failures.

**Cost.** None.
