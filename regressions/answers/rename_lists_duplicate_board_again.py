"""Expected: devices list one board for a repeated creation while only one has a write (A2), also after its rename. In
the faulty build the unused one is listed again, with the old name. In the control the board gets a task instead.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create

fleet = Fleet()
archive, tablet, mate = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet"), fleet.add_node("mate")
request, backup = {"name": "Division C", "request_id": "create-division-c"}, tablet.create_backup()
tablet.send_request("POST", "/v1/boards", request)
complete_meeting(tablet, archive)
tablet.restore_backup(backup)
board = tablet.send_request("POST", "/v1/boards", request)["id"]
if IS_CONTROL:
    tablet.commit_operations(build_create(board, "task"))
else:
    update_board(tablet, board, name="Division C North")
sync_through(archive, tablet, mate)
names = [[info["name"] for info in node.send_request("GET", "/v1/boards")["boards"]] for node in fleet.nodes]
check_condition(all(len(listed) == 1 for listed in names), f"the devices list {names}")
