# Tasks that had never moved filled the bounds of a short meeting

**Found by** the review of 0.6.0, on real nodes.

**How it showed.** A fast clock created 3,000 tasks, and a tablet's meeting was interrupted. Its edit of another, moved task then beat a later edit from a right clock.

**Cause.** The archive had no room for a row for each task, so it raised the floor, which dates every moved task.

**Fix.** Without that room, an archive states rows and floor for only the tasks that its cut has moved, and one `unmoved_floor` for the others. A tablet ignores that for a task whose
arrival, by the dot of its version, is in the stated cut. A union of two cuts folds it into the floor, since one can have moved a task that the other has written.

**Test.** `safety/many_fast_tasks_in_interrupted_catch_up`. `safety/edit_follows_fast_edit_in_interrupted_catch_up` checks that an edit still beats its causal past, with the move inside and outside the cut.
The rule has had no model test and no independent test.

**Replaced.** A fast clock that wrote more moved tasks than there were rows had the old effect (`safety/many_fast_moves_in_interrupted_catch_up`). [Rows that resume](../../decisions/resumable-bounds.md)
fix that, and `unmoved_floor` is gone.

**Cost.** In that situation an archive reads all slots once more, and then the slots of each new entry. Not measured. Any statement with rows grows by 1 byte.
