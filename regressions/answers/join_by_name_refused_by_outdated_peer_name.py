"""Expected: a tablet that knows the present names joins the only board with a name from a peer that stores it (I28,
R8). Without the fix: the peer's earlier name of another board counts as a second match, so the tablet leaves the
downloaded board.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
previous = archive.create_board("Division A")
mate, tablet = fleet.add_node("mate"), fleet.add_node("tablet")
complete_meeting(mate, archive, names=True)

archive.send_request("PATCH", f"/v1/boards/{previous}", {"name": "Division A, day 1"})
complete_meeting(tablet, archive, names=True, relay=False)
if IS_CONTROL:
    complete_meeting(mate, archive)
board = mate.create_board("Division A")
mate.commit_operations(build_create(board, "task"))
try:
    result = tablet.sync_with(mate, join=["Division A"])
except ApiError as error:
    result = error
check_condition(board in tablet.read_snapshot()["boards"], f"the tablet has not joined the board: {result}")
