"""Expected: one `request_id` gives one board, with the items that were written on each id that it returned (A2, P1).
Open: if both the first board and that of a restored tablet's retry get writes, both stay. In the control the first
commit returns before the retry.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
request, backup = {"name": "Division C", "request_id": "create-division-c"}, tablet.create_backup()
tablet.commit_operations(build_create(tablet.send_request("POST", "/v1/boards", request)["id"], "first"))
complete_meeting(tablet, archive)
tablet.restore_backup(backup)
if IS_CONTROL:
    complete_meeting(tablet, archive)
board = tablet.send_request("POST", "/v1/boards", request)["id"]
sync_through(archive, tablet)
tablet.commit_operations(build_create(board, "second"))
sync_through(archive, tablet)
items = [sorted(archive.read_items(info["id"])) for info in archive.send_request("GET", "/v1/boards")["boards"]]
check_condition(items == [["first", "second"]], f"the archive's boards have the items {items}")
