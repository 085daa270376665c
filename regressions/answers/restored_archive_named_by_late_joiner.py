"""Expected: after the write-off of a rename, all holders of the board show its first name (O9, B5).
0.5.0: if the restored archive first meets a tablet that joined after the rename, all show the written-off name.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
backup = archive.create_backup()
board = tablet.create_board("Division A")
tablet.commit_operations(build_supply(board))
complete_meeting(tablet, archive)
author = add_holder(fleet, "author", archive, board)
late = add_holder(fleet, "late", archive, board) if IS_CONTROL else fleet.add_node("late")
update_board(author, board, name="Division Z")
complete_meeting(author, archive)
author.kill()
sync_own_boards(tablet, archive)
tablet.send_request("POST", "/v1/compact")
complete_meeting(late, archive, join=[board], metered=True)
late.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
late.sync_with(archive)
tablet.commit_operations(build_draw(board, 1))
sync_through(archive, tablet)
(missing,) = archive.get_status()["missing"]
fleet.request_write_off(missing["first"], archive)
sync_through(archive, tablet, late)
joiner = add_holder(fleet, "joiner", archive, board)
names = [get_board_info(node, board)["name"] for node in (archive, tablet, late, joiner)]
check_condition(names == ["Division A"] * 4, f"archive, tablet, late and joiner show the names {names}")
