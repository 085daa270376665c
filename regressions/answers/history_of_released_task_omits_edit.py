"""Expected: an archive's complete history has every change of an item (O16, O17).
Open: the task is from release 0.3.0, and an edit has followed a move that is then written off. In the control this
release creates the task.
"""

from support.case import IS_CONTROL
from support.written_off_history import check_edit_in_history

check_edit_in_history(is_move_lost=True, is_released=not IS_CONTROL)
