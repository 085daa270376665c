"""Expected: a device without the board learns a rename by relaying it, and a written-off rename is empty (I28, O9).
Without the fix: the cached stamp of a written-off rename makes the relay ignore the valid, earlier rename.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Division A")
archive.commit_operations(build_supply(board))
author, tablet, offline = (add_holder(fleet, name, archive, board) for name in ("author", "tablet", "offline"))
update_board(offline, board, name="Division B")
set_persistent_clocks(fleet, 60)
backup = archive.create_backup()
update_board(author, board, name="Division Z")
author.sync_with(archive)
author.kill()
relay = fleet.add_node("relay")
if not IS_CONTROL:
    complete_meeting(relay, archive, metered=True)
tablet.sync_with(archive, relay=False)
tablet.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
tablet.commit_operations(build_draw(board, 1))
tablet.sync_with(archive, relay=False)
(missing,) = archive.get_status()["missing"]
fleet.request_write_off(missing["first"], archive)
sync_through(archive, tablet, offline)
for _ in range(3):
    complete_meeting(relay, archive, courier=True)
newcomer = fleet.add_node("newcomer")
complete_meeting(newcomer, relay)
complete_meeting(newcomer, archive, courier=True)
names = [get_board_info(node, board)["name"] for node in (archive, relay, newcomer)]
check_condition(names == ["Division B"] * 3, f"archive, relay and newcomer show the names {names}")
