"""Expected: history names an item by the id that it had (I15, I16, O18).
Once: it infers a suffix from stamps. After a delete and a reuse of the id, it lists one that never existed.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 600})
for operation in (build_create(board, "1"), build_set(board, "1", status="done"), build_delete(board, "1")):
    tablet.commit_operations(operation)
sync_through(archive, tablet)
archive.commit_operations(build_create(board, "1"))
changes = send_query(archive, "/v1/devices/tablet/changes")["changes"]
item_ids = [operation["item"] for change in changes for operation in change["ops"]]
check_condition(item_ids == ["1"] * 3, f"the create, set and delete of item '1' are listed with the ids {item_ids}")
