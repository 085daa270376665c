# After a reissued move, a delete destroyed the twin of a task of 0.3.0

**Found by** an independent model tester of the fixes of items.

**How it showed.** Two tasks from one transaction of 0.3.0 moved to one board, and a tablet deleted one. After the write-off and reissue of its move, that task returned and the other was gone. 0.4.0 loses both.

**Cause.** [Attribution by a proven past](bug-unknown-past-redirects-operations.md) took the reissued arrival for unseen. That fix introduced this form, and stays: 96 runs of a fuzzer had 13 faulty ids with it, and 40 without.

**Fix.** A delete states how many slices its author's slot had. If its proven past has fewer, the written-off entries in that past count as seen, unless that gives too many. A first version let later entries inherit this past, and lost an edit in one of 24 random runs. With the final one, 44 runs had 4 faulty ids, and 5 before.

**Left.** An edit states no count, so it [can still reach the other task](bug-reissue-misdirects-edits-of-twins.md). Nor does a delete of a slot that is due for repair. After several write-offs, the count need not tell which of their entries the author had.

**Test.** `delete_after_reissued_move_removes_twin`.

**Cost.** One more replay of the slot for each delete of such a task, and after a write-off up to one more walk and replay. Not measured.
