"""Expected: a restored tablet that has caught up creates a board only once per `request_id` (A2, O4).
0.4.0: a board's request id never leaves the device. The retry creates a second board, although the first is listed
again.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
backup, request = tablet.create_backup(), {"name": "Division A", "request_id": "board-1"}
board = tablet.send_request("POST", "/v1/boards", request)["id"]
tablet.commit_operations(build_supply(board))
tablet.sync_with(archive)
if not IS_CONTROL:
    tablet.restore_backup(backup)
for _ in range(2):
    tablet.sync_with(archive, join=["Division A"])
assert "hose" in tablet.read_items(board)
second_board = tablet.send_request("POST", "/v1/boards", request)["id"]
check_condition(second_board == board, f"one request_id created the boards {board} and {second_board}")
