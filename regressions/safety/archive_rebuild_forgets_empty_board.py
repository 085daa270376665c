"""Expected: one damaged file loses nothing that was acknowledged, and an archive keeps every board (S12, O16, B11).
Without the fix: a rebuild at a start drops each board that a tablet has created and nobody has written on.
"""

import signal

from support.api import find_board_info, find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import sync_through

fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
board = creator.create_board("Division C")
sync_through(archive, creator)
assert creator.get_status()["unshared_board_count"] == 0
creator.kill()
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(archive)
joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=[board])
sync_through(archive.start(), joiner)
info, items = find_board_info(archive, board), find_items(joiner, board)
check_condition(info["name"] == "Division C" and items == {}, f"the archive lists {info}, and the joiner reads {items}")
