# A move after a written-off move showed the task twice

- **Found by** the independent record of requests on 0.6.0.
- **Showed as** one task on two boards of a tablet, or a deleted task beside the rest of its transaction, until the archive's repair arrived.
- **Cause.** The task index omits a slot that has only its create, since every other slot of that task follows a move out of it. A written-off or void move breaks that.
- **Fix.** The check of a changed task also reads the slot on the board of its birth. A new unlisted slot is checked if the index has its task, which covers a later join or replacement of that board.
- **Tests.** `a_tablet_applies_a_move_or_a_delete_after_a_written_off_move_to_the_first_board_without_an_archive`, `safety/move_after_written_off_move_shows_task_twice`.
- **Cost.** On a tablet, one lookup for each changed task. Not measured.
