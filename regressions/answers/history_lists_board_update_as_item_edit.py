"""Expected: a device's history lists only item operations that its clients sent (O18).
0.4.0: closing a board is listed as a `set` of the item "", with internal fields.
"""

from support.api import send_query, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
if not IS_CONTROL:
    update_board(tablet, board, closed=True)
tablet.sync_with(archive)
changes = send_query(archive, "/v1/devices/tablet/changes")["changes"]
unexpected = [op for change in changes for op in change["ops"] if op.get("item", "hose") != "hose"]
check_condition(not unexpected, f"the history has operations on an item that never existed: {unexpected}")
