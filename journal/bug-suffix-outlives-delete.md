# K90: within a transaction, a suffix outlived the other item

**Found by** an independent model tester of items.

**How it showed.** One transaction deleted `1` and created `1` beside `1~xxxxxxxx`. The id then named the other item.

**Cause.** `remove_item` freed the id without passing it on.

**Fix.** The earliest suffixed item gets the id at once. Its suffixed id stays valid until the transaction ends.

**Test.** `suffix_outlives_delete_in_transaction`.

**Cost.** Not measured.
