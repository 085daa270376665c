"""Expected: after the write-off of a rename, all holders of the board show the same name (O9, B5).
Release 0.5.0 passes a name from 0.4.0 on as a confirmed first name.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, complete_meeting, sync_through
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Division A")
archive.commit_operations(build_supply(board))
author, tablet = (add_holder(fleet, name, archive, board) for name in ("author", "tablet"))
backup = archive.create_backup()
update_board(author, board, name="Division Z")
author.sync_with(archive)
author.kill()
if not IS_CONTROL:
    use_release_0_4()
mate = fleet.add_node("mate")
complete_meeting(mate, archive, metered=True)
upgrade_nodes(mate, use_release=use_release_0_5)
joiner = fleet.add_node("joiner")
complete_meeting(joiner, mate)
assert get_board_info(joiner, board)["name"] == "Division Z"
tablet.sync_with(archive, relay=False)
tablet.send_request("POST", "/v1/compact")
upgrade_nodes(tablet, mate, joiner)
archive.restore_backup(backup)
tablet.commit_operations(build_draw(board, 1))
tablet.sync_with(archive, relay=False)
(missing,) = archive.get_status()["missing"]
fleet.request_write_off(missing["first"], archive)
sync_through(archive, tablet)
complete_join(joiner, archive, board)
sync_through(archive, tablet, mate, joiner)
names = {node.name: get_board_info(node, board)["name"] for node in (archive, tablet, mate, joiner)}
check_condition(set(names.values()) == {"Division A"}, f"the devices show the names {names}")
