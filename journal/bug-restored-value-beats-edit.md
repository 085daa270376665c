# A restored value beat the edit that had overwritten it

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** An edit one stamp above a written-off value arrived after the reissue, and was lost.

**Cause.** A restored value takes the next stamp if it must beat a greater substitute.

**Fix.** An archive [compares each change of such a task](bug-move-revives-substitute.md) with its log, where a client's value outranks a restored one with its stamp.

**Test.** `restored_value_beats_later_edit`.

**Cost.** Not measured.
