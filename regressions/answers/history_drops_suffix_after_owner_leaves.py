"""Expected: history names the item that a transaction changed, with its suffix (I16, O18).
0.5.0: once the other item has left the board, the delete of the suffixed item is listed as one of that other item.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = first, second, third = [archive.create_board(name) for name in "XYZ"]
tablet = add_holder(fleet, "tablet", archive, *boards)
archive.commit_operations(build_create(first, "1", {"title": "Cut line"}))
tablet.send_request("PUT", "/v1/clock", {"offset_s": 20})
tablet.commit_operations(build_create(second, "1", {"title": "Mop up"}))
tablet.commit_operations(build_move(second, "1", first))
sync_through(archive, tablet)
(shown_id,) = set(tablet.read_items(first)) - {"1"}
tablet.commit_operations(build_delete(first, shown_id))
sync_through(archive, tablet)
if not IS_CONTROL:
    archive.commit_operations(build_move(first, "1", third))
listed = send_query(archive, "/v1/devices/tablet/changes")["changes"][-1]["ops"]
check_condition(listed == [build_delete(first, shown_id)], f"the delete of {shown_id!r} is listed as {listed}")
