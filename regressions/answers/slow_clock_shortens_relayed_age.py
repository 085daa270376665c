"""Expected: a board from a gateway that has been cut off for 5 hours is that old, or of unknown age (O21).
The binary: `current_as_of_s` is right, but a tablet whose clock is 2 hours slow says "3 hours ago".
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join

HOUR_S = 3600
fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
gateway = add_holder(fleet, "gateway", archive, board)
gateway.send_request("PUT", "/v1/clock", {"offset_s": 5 * HOUR_S})
tablet.send_request("PUT", "/v1/clock", {"offset_s": (5 if IS_CONTROL else 3) * HOUR_S})
complete_join(tablet, gateway, board)
status = tablet.get_status()
age_s = status["current_as_of_s"] and status["now_s"] - status["current_as_of_s"]
check_condition(age_s is None or age_s >= 5 * HOUR_S, f"the board is {age_s} s old by the tablet's clock")
