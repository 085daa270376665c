# Open: after a reissued move, a delete destroys the twin of a task of 0.3.0

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks from one transaction of 0.3.0 moved to one board, and a tablet deleted one. After the write-off and reissue of its move, that task returned and the other was gone. 0.4.0 loses both.

**Cause.** By the code, [attribution by a proven past](bug-unknown-past-redirects-operations.md) takes the reissued arrival for unseen. That fix introduced this form, and stays: 96 runs of a fuzzer had 13 faulty ids with it, and 40 without.

**Fix.** None, and no code was tried.

**Test.** `delete_after_reissued_move_removes_twin`, an expected failure.

**Cost.** None.
