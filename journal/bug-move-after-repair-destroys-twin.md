# A move to a board that a namesake had left in a conflict destroyed that task

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** The mover stored only the two boards of the creates. The namesake vanished from its new board.

**Cause.** A repair had removed the key of the namesake's create, which the comparison needed.

**Fix.** A slot is also another task's if stored boards alone lead from the mover's create to its task, and the destination is not among them.

**Test.** `move_after_repair_destroys_twin`.

**Cost.** Not measured.
