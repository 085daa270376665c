"""Expected: history lists no repair, and `last_change` never names one (O17, O18, A13).
0.4.0: the repair that follows a write-off is listed as a user's `create` with the count 0, written on the archive.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board, item="water"), *[build_supply(board)] * IS_CONTROL)
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
backup = archive.create_backup()
lost_id = author.commit_operations(build_add(board, "water", -1) if IS_CONTROL else build_supply(board))
author.sync_with(archive)
tablet.sync_with(archive, metered=True)
author.kill()
archive.restore_backup(backup)
tablet.commit_operations(build_draw(board, 1))
tablet.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
sync_through(archive, tablet)
assert "hose" in archive.read_items(board)
changes = send_query(archive, f"/v1/boards/{board}/item/history", id="hose")["changes"]
changes += send_query(archive, "/v1/devices/archive/changes")["changes"]
operations = [change["ops"] for change in changes if change["device_name"] == "archive"]
check_condition(not operations, f"no client wrote on the archive, but item and device history list {operations}")
