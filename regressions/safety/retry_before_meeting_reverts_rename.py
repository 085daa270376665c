"""Expected: a repeated `request_id` writes nothing (A5). Once: a restored tablet that retries before any meeting
commits again, and its rename beats a crew mate's later one (L4).
"""

from support.api import get_board_info, update_board
from support.case import check_condition
from support.meetings import sync_through
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
board = scenario.boards[0]
scenario.repeat_request(
    lambda node: update_board(node, board, name="Division A", request_id="rename"),
    lambda node: update_board(node, board, name="Division B"),
    is_after_meeting=False,
)
sync_through(scenario.archive, scenario.tablet, scenario.mate)
names = [get_board_info(node, board)["name"] for node in scenario.fleet.nodes]
check_condition(names == ["Division B"] * 3, f"expected the name 'Division B', got {names}")
