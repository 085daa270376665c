"""Expected: a board from a gateway that has been cut off for 5 hours is that old, or of unknown age (G9, O21).
0.4.0: a tablet whose clock is 7 hours slow lowers the archive's time to its own, so the board looks current.
"""

from support.case import check_condition
from support.fleet import Fleet
from support.operations import build_supply

HOUR_S = 3600
fleet = Fleet()
archive, gateway, tablet = (
    fleet.add_node("archive", is_archive=True),
    fleet.add_node("gateway"),
    fleet.add_node("tablet"),
)
board = archive.create_board()
archive.commit_operations(build_supply(board))
gateway.sync_with(archive, join=[board])


def measure_age_s(clock_offset_s):
    tablet.send_request("PUT", "/v1/clock", {"offset_s": clock_offset_s})
    tablet.sync_with(gateway, join=[board])
    status = tablet.get_status()
    assert status["active_board_count"] == 1
    return status["current_as_of_s"] and status["now_s"] - status["current_as_of_s"]


gateway.send_request("PUT", "/v1/clock", {"offset_s": 5 * HOUR_S})
age_s = measure_age_s(-2 * HOUR_S)
check_condition(age_s is None or age_s >= 5 * HOUR_S, f"with the slow clock, the board is {age_s} s old")
age_s = measure_age_s(5 * HOUR_S)
check_condition(age_s is not None and age_s // HOUR_S == 5, f"with the corrected clock, the board is {age_s} s old")
