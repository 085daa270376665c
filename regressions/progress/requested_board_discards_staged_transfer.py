"""Expected: a cut state transfer continues at the next slot, also if the tablet meanwhile creates a board with a
`request_id` (R4, R5). In the faulty build such a board is never private, so the tablet discards all that has arrived.
The control creates the board without a `request_id`.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_in_window
from support.operations import build_large_task, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, tablet = fleet.add_node("dispatcher"), fleet.add_node("tablet")
board = dispatcher.create_board()
dispatcher.commit_operations(build_supply(board))
complete_meeting(dispatcher, archive)
complete_join(tablet, archive, board)

# The net effect is about 300 kB. The overwritten notes make a state transfer smaller than the entries.
commit_each(dispatcher, [build_large_task(board, f"task-{index}", 1_000) for index in range(400)])
commit_each(dispatcher, [build_set(board, "hose", note="x" * 200)] * 4_000)
complete_meeting(dispatcher, archive)
assert not sync_in_window(tablet, archive, 250_000)["complete"]
tablet.send_request("POST", "/v1/boards", {"name": "new"} | ({} if IS_CONTROL else {"request_id": "create-1"}))
received_bytes = complete_meeting(tablet, archive, metered=True)["bytes_received"]
assert tablet.read_items(board) == archive.read_items(board)
fleet.close()
check_condition(received_bytes < 150_000, f"after 250 kB of 300, the rest took {received_bytes} bytes")
