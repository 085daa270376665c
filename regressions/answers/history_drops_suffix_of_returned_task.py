"""Expected: history names the item that a transaction changed, with its suffix (I16, O18).
0.5.0: after a create from a fast clock, the edits of a task that has returned to its first board are listed
as those of the live item with its id.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
first, second = archive.create_board("X"), archive.create_board("Y")
tablet, mate = add_holder(fleet, "tablet", archive, first, second), add_holder(fleet, "mate", archive, first)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 600})
tablet.commit_operations(build_create(first, "1", {"title": "old"}))
tablet.commit_operations(build_move(first, "1", second))
sync_through(archive, tablet, mate)
mate.commit_operations(build_create(first, "1", {"title": "new"}))
set_clocks(fleet, 3600)
tablet.commit_operations(build_move(second, "1", first))
sync_through(archive, mate, tablet)
(shown_id,) = set(tablet.read_items(first)) - {"1"}
tablet.commit_operations(build_set(first, shown_id, status="done"))
tablet.commit_operations(build_delete(first, shown_id))
sync_through(archive, tablet)
assert archive.read_items(first)["1"]["fields"] == {"title": "new"}
changes = send_query(archive, "/v1/devices/tablet/changes")["changes"][-2:]
listed = [(operation["op"], operation["item"]) for change in changes for operation in change["ops"]]
check_condition(
    listed == [("set", shown_id), ("delete", shown_id)], f"the edits of {shown_id!r} are listed as {listed}"
)
