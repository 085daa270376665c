# Open: after a write-off, sequential moves of a task are listed as lost

**Found by** an independent tester of the operator's tools.

**How it showed.** A task moved three times without concurrency, and the second move was written off. Every device listed the first as `superseded_move`, and after the reissue the second too. The items and the archive's exact history were right. 0.4.0 lists only the first.

**Cause.** By the code, the link to an orphan gives the board of the create the orphan's winning key. The ordinary repair then takes the two parts of one path for concurrent branches, and the reissue arrives below the winner.

**Fix.** None, and no code was tried.

**Test.** `write_off_lists_sequential_move_as_lost`, an expected failure.

**Cost.** None.
