"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Open: a tablet has a fast clock's transaction trimmed by 0.4.0, is upgraded, and edits a moved task before it meets an
upgraded archive. That edit takes the false date. In the control it meets the archive first.
"""

from support.case import IS_CONTROL
from support.trimmed_fast_write import check_later_edit_wins

check_later_edit_wins(is_from_release_0_4=True, meets_upgraded_archive=IS_CONTROL)
