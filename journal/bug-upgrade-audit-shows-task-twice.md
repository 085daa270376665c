# An old repair's mark left a task on two boards of an archive

**Found by** the audit in `.ci/run upgrade`, on `00b83ed`, and again in a run that started on 0.4.0.

**How it showed.** An archive that had lost its disk applied its history in another order, and showed a task on two boards. In one run the copies were still in its store at the end.

**Cause.** `aa85244` let a superseded key replace the higher keys of its board, since a repair of 0.5.0 has a slice on each board that it marks. Those of 0.3.0 and 0.4.0 also mark a board
that the task has left, without a slice. If a concurrent move had taken the task back there, the mark replaced the only key that led to that copy, and no slot was due. An archive indexes only due slots.

**Fix.** A repair of 0.5.0 flags its marks as settled, which 0.4.0 ignores. A mark without that flag neither replaces a higher, open key nor settles one that it stands for, so the slot is due.
After a state transfer, a mark that has replaced such a key stays open. The first version did only that for repairs too, and a tester showed that a second old repair settled the key again.

**Test.** `regressions/safety/old_mark_hides_returned_task.py`, `second_old_mark_hides_task.py`, and `a_mark_without_a_slice_on_its_board_keeps_the_link_to_a_later_move` in the item tests.

**Cost.** One further repair when an old mark or a transfer meets such a key. Not measured.
