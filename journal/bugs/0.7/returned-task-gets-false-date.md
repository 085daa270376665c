# A task that has returned to its first board gets a false date

**Found by** an independent tester, on real nodes.

**How it shows.** A fast clock creates 3,000 tasks, and a tablet's meeting with an archive is interrupted. Its edit of another task, which has moved away and back, beats an edit that is an hour later.

**Cause.** `choose_item_stamps` sets `arrival` only outside the task's first board, so a returned task gets `unmoved_floor`. By reading, so does each moved task of an earlier release.

**Fix.** The floor itself was the family's cause. [All rows now precede the entries](../../decisions/resumable-bounds.md), and `arrival` and `unmoved_floor` are gone. That entry has the cost.

**Test.** `safety/returned_task_gets_false_date`, `safety/many_fast_moves_in_interrupted_catch_up`, `safety/many_fast_tasks_in_short_windows` and the model test
`false_dates_of_many_tasks_do_not_pass_to_others_in_interrupted_meetings`.
