# K19: a write-off dropped edits that followed it

**Found by** an independent model tester of the operator's tools.

**How it showed.** A supply whose create was written off vanished with its later `set`. An edit after the written-off move of a task of 0.3.0 stayed hidden.

**Cause.** Only edited tasks with a birth, and supplies with an addition, counted as orphans.

**Fix.** Every slot with edits and no location does. Such a supply has no counters until the first `add`. An orphan without a birth is linked to the task with its id if the fleet has only one, and is otherwise created again where it is.

**Left.** If a transaction of 0.3.0 is among those written off, it may be the create of a namesake. Such an orphan is then always created again, which duplicates its task if the lost transaction was a move.

**Test.** `write_off_drops_later_edits`, `written_off_create_misdirects_edit` and `write_off_strands_edit_of_upgraded_task`.

**Cost.** Not measured.
