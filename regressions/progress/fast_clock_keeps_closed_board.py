"""Expected: a tablet leaves a board that was closed after its join, whatever its clock reads (I29, G7).
0.5.0: with a fast clock, a tablet that joined from a crew mate takes the closing for an earlier one.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
holder = add_holder(fleet, "holder", archive, board)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 3600})
complete_join(tablet, holder, board)
archive.send_request("PUT", "/v1/clock", {"offset_s": 60})
update_board(archive, board, closed=True)
sync_through(archive, holder, tablet)
info = get_board_info(tablet, board)
check_condition(info["state"] == "absent", f"the board was closed after the join, and the tablet lists {info}")
