# History merged two items with one id

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task had the changes of an unrelated one, for 1 pair of boards in 65,536.

**Cause.** 16 bits of a hash stood for the birth.

**Fix.** The hash only selects candidates, and the whole birth decides.

**Test.** `history_lists_unrelated_item`.

**Cost.** Not measured.
