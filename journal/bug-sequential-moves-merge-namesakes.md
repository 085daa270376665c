# K9: three sequential moves destroyed a task of 0.3.0

**Found by** an independent model tester of items.

**How it showed.** One transaction of 0.3.0 had created `1` on two boards. One task moved to the board that the other had left, and the other vanished.

**Cause.** The mover compared its task only with the destination's forwarding record, which has no values.

**Fix.** It also compares it with the slots that the record leads to, with the board of each one's create, and with an archive's record that they differ. It never enters a slot that has a successor.

**Left.** A mover that stores neither the other task's board nor the path of its own cannot tell this from a return, and takes it for one. A later conflict on that board then joins the two, until an archive [separates them](bug-upgraded-tasks-merge-or-lose-moves.md).

**Test.** `sequential_moves_destroy_upgraded_task`, and `a_task_does_not_merge_with_the_forwarding_record_of_its_twin`.

**Cost.** Not measured.
