"""Expected: an archive does not show a board whose entries it has lost as empty and current (O21)."""

import signal

from support.api import find_board_info, find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row, get_database_path
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_supply

fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
board = creator.create_board("Division C")
creator.commit_operations(build_supply(board))
sync_through(archive, creator)
archive.kill(signal.SIGTERM)
get_database_path(archive).unlink()
archive.start().create_board("other")
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(archive)
info, items = find_board_info(archive.start(), board), find_items(archive, board)
joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=[board])
sync_through(archive, joiner)
check_condition(items != {}, f"the archive lists {info} and reads {items}; a joiner reads {find_items(joiner, board)}")
