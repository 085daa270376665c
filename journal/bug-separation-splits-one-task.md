# An archive split one task of 0.3.0 in two

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Two tablets had concurrently created one id on one board, and both moved it to the same board.

**Cause.** The separation of merged tasks took different create stamps for different tasks.

**Fix.** It traces each move to the board of its create, and separates only tasks from different boards.

**Test.** `separation_splits_one_task`.

**Cost.** Not measured.
