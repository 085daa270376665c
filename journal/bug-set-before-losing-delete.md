# K30: a `set` in the transaction of a delete that lost was dropped

**Found by** an independent model tester of items.

**How it showed.** One transaction set `status` and deleted the task. A later move won, and the task had the old status.

**Cause.** A slice has one operation for each item, and a delete has no fields.

**Fix.** Such a delete is encoded as a repair with the written fields and the delete's key alone. No other repair has that form, so this release reads it as a client's `set` and `delete`. Release 0.4.0 merges it to the same items.

**Test.** `set_before_losing_delete`, `late_writes_win_among_mixed_releases`, and `a_set_counts_if_the_delete_of_its_transaction_loses`.

**Cost.** A device on 0.4.0 omits such a delete from history.
