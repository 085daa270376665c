# K10: a task of 0.3.0 stayed on two boards for good

**Found by** an independent model tester of items.

**How it showed.** One move gave the task a successor, while another tablet moved it away and back, or after two equal moves. Every device showed both copies.

**Cause.** The old task was overruled only if its slot was hidden and its balance of arrivals negative.

**Fix.** Otherwise an archive overrules it, once its log shows that only that task has ever reached the slot. [A tablet cannot tell](bug-succession-destroys-twin.md), so both copies show until then.

A new random test then found a lost edit, in 40 of 20,000 histories. Of two successors, the loser passed its edits on only when its own slot changed, and by then no key may yet lead to the winner. A change of the old task's slot now checks every slot of the losers too.

**Test.** The two cases `upgraded_task_duplicated_*`, and `random_moves_among_boards_that_have_held_the_id_leave_one_task_with_every_edit`.

**Cost.** Not measured.
