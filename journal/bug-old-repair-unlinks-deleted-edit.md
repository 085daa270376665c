# Open: beside an archive of 0.4.0, a task whose move beats a delete lacks an edit

**Found by** an independent tester of the fixes of items.

**How it showed.** An archive edited a task, while other devices moved it twice and deleted it, and an archive of 0.4.0 repaired each move. The first archive received the delete, and then each move with its repair. It showed the task without its own edit, and not as pending. Direct meetings or a clock step of 8 days brought the edit back. No permanent loss was seen. A fleet of 0.4.0 fails too.

**Cause.** Inferred, not traced: while the delete wins, only the keys that its repair adds lead to the board with the value. A repair of 0.4.0 settles such a key without a slice on that board, and `settle_locations` removes it. That does not explain why a clock step helps.

**Fix.** None, and no code was tried.

**Test.** `old_repair_unlinks_deleted_edit`, an expected failure.

**Cost.** None.

A repair by a tablet of 0.3.0 has the same effect (`repair_of_0_3_unlinks_deleted_edit`).
