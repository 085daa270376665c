"""Expected: `unshared_board_count` counts a new board until a peer knows it (A22).
0.4.0: any meeting sets it to 0, also one in which the peer does not learn of the board.
"""

from support.api import find_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder

fleet = Fleet()
tablet = fleet.add_node("tablet")
mate = add_holder(fleet, "mate", tablet, tablet.create_board("crew"))
board = tablet.create_board("cache")
mate.sync_with(tablet, relay=IS_CONTROL)
tablet.send_request("POST", "/v1/compact")  # Returns after the meeting has been recorded.
name, count = find_board_info(mate, board)["name"], tablet.get_status()["unshared_board_count"]
check_condition(name or count == 1, f"the only peer knows the board as {name}, but unshared_board_count is {count}")
