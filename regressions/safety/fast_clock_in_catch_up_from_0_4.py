"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
For a task that has moved, that does not hold while the author has a fast clock's transaction only trimmed, from 0.4.0.
One meeting with an upgraded archive must end that limit, although it brings no entry.
"""

from support.case import IS_CONTROL
from support.trimmed_fast_write import check_later_edit_wins

check_later_edit_wins(is_from_release_0_4=not IS_CONTROL, meets_upgraded_archive=True)
