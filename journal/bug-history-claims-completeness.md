# K72: history said `is_complete` while transactions were missing

**Found by** an independent model tester of the operator's tools, and its second form by one of storage.

**How it showed.** A restored archive omitted a transaction that it listed as missing. After a rebuild during the query, it returned no changes.

**Cause.** The flag compared only the visible cut with the log, and the board was checked in an earlier view.

**Fix.** The flag also needs every archived and every stored entry to be visible. The board is checked in the query's own view.

**Test.** `history_complete_while_missing`, `empty_history_is_complete`.

**Cost.** Not measured.
