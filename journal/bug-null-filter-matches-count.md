# `null` in a filter matched a supply that has that count

**Found by** an independent model tester of the clients.

**How it showed.** One supply matched both `{"count":40}` and `{"count":null}`.

**Cause.** A filter accepts the field or the count, and the absent field matched `null`.

**Fix.** An absent field counts only if the item has no such counter either.

**Test.** `null_filter_matches_count`.

**Cost.** None.
