# K74: the history of a task of release 0.3 lost its past

**Found by** an independent model tester of the operator's tools.

**How it showed.** It ended at the move that gave the task a birth, and listed a delete that nobody made.

**Cause.** History took a birth for an item.

**Fix.** It follows lineages: the slots that moves and successions link. A succession's delete is not listed.

**Test.** `history_of_upgraded_task_is_cut`.

**Cost.** Not measured.
