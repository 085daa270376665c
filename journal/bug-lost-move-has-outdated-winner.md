# A tablet listed a lost move with an outdated winner

**Found by** an independent model tester with a checker of recorded requests.

**How it showed.** In 7 of 26 runs, a tablet listed a lost move with another `winner` than the archive, although it showed the task on the right board.

**Cause.** When the winner loses in turn, the next repair does not reach a board that the task has only passed through. That board keeps its record with the earlier winner. The tablet did not
store that winner's board, so it took the record for current, and the lower board id hid the right one.

**Fix.** A record is dropped if another stored board has the task, or a mark, under a later winner. That also closes a conflict whose task has moved on to a stored board.

**Test.** `lost_move_has_outdated_winner`, and `a_lost_move_is_closed_on_a_device_that_shows_the_task_beyond_the_winning_board`.

**Cost.** The list looks a task up on every stored board if its winner is not stored. Not measured.
