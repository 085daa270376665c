"""Expected: history names the item that a transaction changed, with its suffix (I16, O18).
0.4.0: it lists the id without the suffix, which is that of another item.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = first, second = [archive.create_board(name) for name in "XY"]
tablet = add_holder(fleet, "tablet", archive, *boards)
archive.commit_operations(build_create(first, "1", {"title": "Cut line", "status": "open"}))
tablet.send_request("PUT", "/v1/clock", {"offset_s": 5})
item = "2" if IS_CONTROL else "1"
tablet.commit_operations(build_create(second, item, {"title": "Mop up", "status": "open"}))
tablet.commit_operations(build_move(second, item, first))
sync_through(archive, tablet)
(shown_id,) = set(tablet.read_items(first)) - {"1"}
expected = [build_set(first, shown_id, status="done"), build_move(first, shown_id, second)]
for operation in expected:
    tablet.commit_operations(operation)
    sync_through(archive, tablet)
    listed = send_query(archive, "/v1/devices/tablet/changes")["changes"][-1]["ops"]
    check_condition(listed == [operation], f"the tablet sent {operation}, and its history lists {listed}")
