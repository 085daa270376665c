"""Expected: a tablet keeps a board that was closed before its join only until that is reopened and closed again (I31).
Open: a state transfer brings only the second closing, so the tablet keeps the board for good. In the control the
meeting brings the entries.
"""

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_random_text, build_set
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division B"), archive.create_board("Supplies")
dispatcher = add_holder(fleet, "dispatcher", archive, other_board)
archive.commit_operations(build_create(other_board, "task"))
update_board(archive, board, closed=True)
complete_meeting(dispatcher, archive)
set_clocks(fleet, 60)
tablet = add_holder(fleet, "tablet", archive, board, other_board)
sync_through(archive, tablet)
assert find_board_info(tablet, board)["state"] == "active"

set_clocks(fleet, 120)
update_board(archive, board, closed=False)
for index in range(0 if IS_CONTROL else 4_500):
    archive.commit_operations(build_set(other_board, "task", note=build_random_text(20, index)))
set_clocks(fleet, 180)
update_board(archive, board, closed=True)
complete_meeting(dispatcher, archive)
for _ in range(3):
    complete_meeting(tablet, archive, metered=True, relay=False)
has_left = wait_until(lambda: find_board_info(tablet, board)["state"] == "absent", 5) is not None
check_condition(has_left, f"after a reopening and a second closing the tablet lists {find_board_info(tablet, board)}")
