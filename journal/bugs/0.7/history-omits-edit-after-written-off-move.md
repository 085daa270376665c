# History omitted an edit that followed a written-off move

- **Found by** the independent record of requests on 0.6.0.
- **Showed as** a complete history without an edit whose value the item showed.
- **Cause.** History followed a task through the postings of its moves. A written-off move has none, so nothing led to its destination.
- **Fix.** Once a fleet has a write-off, history also reads the postings of the id on all boards, and takes those with the task's birth. Tasks of releases before 0.4 can share a birth, and are still followed only by moves.
- **Test.** `answers/history_omits_edit_after_written_off_move`. `answers/history_of_released_task_omits_edit` is the expected failure for a task of 0.3.0. No code was tried for it.
- **Cost.** Only after a write-off: a query reads the index pages of every item with that id. Not measured.
