"""Expected: a tablet that has kept a closed board since release 0.6.0 leaves it if a reopening and the next closing
arrive in one meeting (I31). Without the fix: the rule of that board lacks the stamp of the first closing, so the tablet
keeps it. In the control the tablet joins under the release under test.
"""

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_supply
from support.upgrades import upgrade_nodes, use_release_0_6

if not IS_CONTROL:
    use_release_0_6()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
update_board(archive, board, closed=True)
tablet = add_holder(fleet, "tablet", archive, board)
upgrade_nodes(archive, tablet)
sync_through(archive, tablet)
assert find_board_info(tablet, board)["state"] == "active"
update_board(archive, board, closed=False)
update_board(archive, board, closed=True)
sync_through(archive, tablet)
state = find_board_info(tablet, board)["state"]
fleet.close()
check_condition(state == "absent", f"the board is {state} after its second closing, expected absent")
