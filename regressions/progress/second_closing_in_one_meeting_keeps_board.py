"""Expected: a tablet keeps a board that was closed before its join only until that is reopened and closed again (I31),
also if one meeting brings both changes. In the control a meeting lies between them.
Open: the tablet never shows the board open, so it keeps it for good.
"""

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division B"), archive.create_board("Supplies")
dispatcher = add_holder(fleet, "dispatcher", archive, other_board)
update_board(archive, board, closed=True)
complete_meeting(dispatcher, archive)
set_clocks(fleet, 60)
tablet = add_holder(fleet, "tablet", archive, board, other_board)
sync_through(archive, tablet)
assert find_board_info(tablet, board)["state"] == "active"

set_clocks(fleet, 120)
update_board(archive, board, closed=False)
if IS_CONTROL:
    complete_meeting(tablet, archive)
set_clocks(fleet, 180)
update_board(archive, board, closed=True)
sync_through(archive, dispatcher, tablet)
has_left = wait_until(lambda: find_board_info(tablet, board)["state"] == "absent", 5) is not None
check_condition(has_left, f"after a reopening and a second closing the tablet lists {find_board_info(tablet, board)}")
