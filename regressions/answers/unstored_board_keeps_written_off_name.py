"""Expected: after the write-off of a rename, no device lists that name (O9).
0.5.0: a tablet that does not store the board lists it until it meets an archive.
"""

from support.api import get_board_info
from support.case import check_condition
from support.meetings import sync_through
from support.written_off_name import write_off_rename

_, holder, tablet, board = write_off_rename()
sync_through(holder, tablet)
name = get_board_info(tablet, board)["name"]
check_condition(name == "Division A", f"the tablet lists the name {name!r}")
