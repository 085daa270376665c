# A task that has returned to its first board gets a false date

**Open.** Found by an independent tester, on real nodes.

**How it shows.** A fast clock creates 3,000 tasks, and a tablet's meeting with an archive is interrupted. Its edit of another task, which has moved away and back, beats an edit that is an hour later.

**Cause.** `choose_item_stamps` sets `arrival` only outside the task's first board, so a returned task gets `unmoved_floor`. By reading, so does each moved task of an earlier release.

**Not fixed.** No code was tried. `arrival` could be the dot of any location that is not the create, as in `add_moved_task`. That needs a proof that the archive counts such a task as moved too,
also after concurrent creates of one id. Otherwise an edit could lose to one that it follows.

**Test.** `safety/returned_task_gets_false_date`, an expected failure.
