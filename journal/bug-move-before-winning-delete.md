# A move that led to the winning delete was listed as superseded

**Found by** an independent model tester of the core.

**How it showed.** One tablet moved a task and then deleted it, around another's move. Both moves were conflicts.

**Cause.** The source marked the earlier move. A repair removed such a mark only by settling its key, and one that a delete wins settles none.

**Fix.** If such a repair names a move that lost, it clears the marks of the other keys that it lists.

**Test.** `move_before_winning_delete_listed_as_lost`.

**Cost.** Not measured.
