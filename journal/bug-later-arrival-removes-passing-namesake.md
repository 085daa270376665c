# A task of 0.3.0 was lost when its namesake reached a board that it had passed

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** One task moved over W to Y, and the other concurrently and later to W. The first was then on no board.

**Cause.** A first version of the [late separation](bug-late-edit-overwrites-separated-namesake.md) skipped a slot with the mark of a merge. A succession of one task also counted as a possible delete of both.

**Fix.** Both kinds of separation trace the moves alike, so the late one can run on any slot. A succession counts only for the task whose values it carries.

**Test.** `later_arrival_removes_passing_namesake`.

**Cost.** Not measured.
