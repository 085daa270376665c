# Open: a retried delete and create of one id destroys the live item

**Found by** an independent model tester of retries.

**How it showed.** A tablet replaced a supply, and a crew mate drew 15 of 40. The restored tablet met the mate and repeated the request. All devices ended at 40, without a conflict.

**Cause.** A retry that has created an item [stays](bug-write-back-deletes-live-item.md) whole, with the other retries on its id.

**Left.** No fix was tried. Undoing only the delete would show both items, but split the retry.

**Test.** `retried_replacement_resets_supply` is an expected failure.
