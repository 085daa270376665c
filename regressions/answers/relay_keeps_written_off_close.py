"""Expected: after the write-off of a closing, no device lists the board as closed (O9).
0.5.0: a relay that has carried the closing does.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division A"), archive.create_board("other")
archive.commit_operations(build_supply(board), build_supply(other_board))
author, relay = add_holder(fleet, "author", archive, board), add_holder(fleet, "relay", archive, other_board)
backup = archive.create_backup()
update_board(author, board, closed=True)
author.sync_with(archive)
author.kill()
complete_meeting(relay, archive, relay=not IS_CONTROL)
relay.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
relay.commit_operations(build_draw(other_board, 1))
relay.sync_with(archive)
(missing,) = archive.get_status()["missing"]
fleet.request_write_off(missing["first"], archive)
sync_through(archive, relay)
infos = [get_board_info(node, board) for node in (archive, relay)]
check_condition(not any(info.get("closed") for info in infos), f"archive and relay list {infos}")
