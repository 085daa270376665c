"""Expected: an archive that lacks the entries of a board does not show it as empty after a rebuild (O21,
G12).
Without the fix: after a restore and then a rebuild, it dates the empty board as current, and serves it to a joiner.
"""

import signal

from support.api import find_board_info, find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_supply

fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
backup = archive.create_backup()
board = creator.create_board()
creator.commit_operations(build_supply(board))
sync_through(archive, creator)
holder = add_holder(fleet, "holder", archive, board)
holder.send_request("POST", "/v1/compact")
if not IS_CONTROL:
    archive.restore_backup(backup)
sync_through(archive, holder)
archive.kill(signal.SIGTERM)
damage_state_row(archive)
info, items = find_board_info(archive.start(), board), find_items(archive, board)
joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=[board])
sync_through(archive, joiner)
check_condition(items != {}, f"the archive lists {info} and reads {items}; a joiner reads {find_items(joiner, board)}")
