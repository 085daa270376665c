# K32: a fast clock on one item misordered the edits of another

**Found by** a model that checked the release against its manual.

**How it showed.** A tablet had received a create from a clock that was a day ahead. Its edit of another task, which had moved, beat an edit that was an hour later.

**Cause.** A write must beat each write that it follows, also one on a board that its author does not store. Without knowing of those, a write to a moved task took its entry's stamp, which follows every visible one.

**Fix.** The replica remembers the last visible cut at which no stamp was ahead of its clock. While one is, a commit reads the entries since, and keeps the greatest stamp for each item id. A write to a moved task follows only that stamp.

**Left.** The earlier rule applies if the device lacks one of those entries whole, as after a metered catch-up, or has restarted since, or if there are more than that limit. Such an entry may have written the task, and causal order ranks above the order of clocks. An exact answer needs the ids with future stamps in every step and snapshot, which 0.4.0 does not send.

**Test.** `fast_clock_on_unrelated_item`, and `the_later_edit_of_a_moved_task_wins_after_a_wrong_clock_wrote_another`.

**Cost.** While a stamp is ahead, commits read each new entry once, and at most 16,384 at a time. Not measured.
