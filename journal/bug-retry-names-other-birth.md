# Open: a retry is not recognized if one of its items has been replaced

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet met a crew mate and repeated a request. Its delete destroyed the item that had taken the id of a task of 0.3.0, or a supply that had taken that of a task.
A transfer counted twice, also on its source, after its destination had been deleted and created again.

**Cause.** Two entries with one request hash are copies only if their values and additions are equal. That comparison includes each addition's birth, and the board of a supply or of a task of 0.3.0.

**Left.** No fix was tried. It must compare without those, compensate the later copy, and still tell apart requests that reuse an id on different boards.

**Test.** `retried_delete_of_upgraded_item` and `retried_transfer_draws_twice` are expected failures.
