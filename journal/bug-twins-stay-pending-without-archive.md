# Open: twins of 0.3.0 with different titles stay pending until an archive has them

**Found by** an independent tester of the fixes of items.

**How it showed.** One was moved and concurrently edited while the other moved, and no tablet showed either. After edits of both titles, moves without any conflict also hid one.

**Cause.** Probably, the source slots have no values that tell the two apart. The second history is a cost of withholding the possible duplicate of a successor: `contradicts_create` compares only values with the stamp of the create.

**Left.** No fix has been tried. The withholding stays, since the duplicate that it prevents is a wrong answer.

**Test.** `twins_stay_pending_without_archive` and `retitled_twin_is_withheld` are expected failures.

**Cost.** None.
