# A retry was not recognized if one of its items had been replaced

**Found by** an independent model tester of retries.

**How it showed.** A restored tablet met a crew mate and repeated a request. Its delete destroyed the item that had taken the id of a task of 0.3.0, or a supply that had taken that of a task.
A transfer counted twice, also on its source, after its destination had been deleted and created again.

**Cause.** Two entries with one request hash are copies only if their values and additions are equal. That comparison includes each addition's birth, and the board of a supply or of a task of 0.3.0.

**Fix.** Additions are compared without births. Values are also equal if the entries name the same ids on the same boards.
All copies but one are compensated. A later copy whose author showed own entries without their hashes is a retry. Of the others, that with the latest births counts, since the lowest stamp may be from a slow clock.
A retry can count too if it adds to a supply that another run of its device has created, since a retried create discards the first addition.

A first version cancelled only the additions that copies share. In a random history with several restores, the draw then counted zero times.

**Test.** `retried_delete_of_upgraded_item`, `retried_transfer_draws_twice`, `a_transfer_to_a_replaced_supply_counts_once`, and random histories in `tests/meetings/restores.rs`.

**Cost.** One more scan of the own entries if a request was repeated. Not measured.
