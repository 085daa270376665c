# A state transfer across a written-off id made a tablet skip its reissue

**Found by** an independent model tester of the operator's tools.

**How it showed.** The tablet showed a note about a draw without the draw, until it had new snapshots.

**Cause.** It marked the id as shown in case the sender had not known of the write-off, although a transfer requires equal write-offs.

**Fix.** Only a converted step of 0.3.0 is marked.

**Test.** `transfer_after_write_off_skips_reissue`.

**Cost.** Not measured.
