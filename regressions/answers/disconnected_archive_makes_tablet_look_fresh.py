"""Expected: a tablet's boards are no younger than the last contact of its archive with the other archive.
0.6.0: after 12 hours without that contact, the tablet is current as of now, and lacks the other archive's order.
In the control the archives stay connected.
"""

from support.api import find_items, get_board_info
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create

GAP_S = 12 * 3600

fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
board = first.create_board()
sync_through(first, second)
tablet, mate = (add_holder(fleet, name, second, board) for name in ("tablet", "mate"))


def check_ages(is_connected):
    sync_through(tablet, second, mate)
    for node in (tablet, mate):
        age_s = node.send_request("GET", "/v1/status")["now_s"] - get_board_info(node, board)["current_as_of_s"]
        has_order = "order" in find_items(node, board)
        check_condition(
            (has_order, age_s < GAP_S) == (is_connected, is_connected),
            f"the boards are {age_s} s old, and has_order is {has_order}",
        )


set_clocks(fleet, 3600)
first.commit_operations(build_create(board, "order"))
if not IS_CONTROL:
    set_clocks(fleet, GAP_S + 60)
    check_ages(is_connected=False)
complete_meeting(second, first, live=True)
set_clocks(fleet, 3 * GAP_S)
check_ages(is_connected=True)
