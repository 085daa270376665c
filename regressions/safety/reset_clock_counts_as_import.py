"""Expected: all devices give the plain id to the same one of two items, of which 0.4.0 has moved one (B5).
The stamp of a create from a clock that was reset to 1970 was read as that of an import. The control resets no clock.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = (archive.create_board(name) for name in "AB")
archive.commit_operations(build_create(source, "task", {"title": "moved"}))
old_tablet, tablet = add_holder(fleet, "old", archive, source, board), add_holder(fleet, "new", archive, board)
upgrade_nodes(archive, tablet)

old_tablet.commit_operations(build_move(source, "task", board))
tablet.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 2 - int(time.time())})
tablet.commit_operations(build_create(board, "task", {"title": "created"}))
upgrade_nodes(old_tablet)
sync_through(archive, old_tablet, tablet)
expected, actual = old_tablet.read_items(board), tablet.read_items(board)
assert len(expected) == 2, expected
check_condition(actual == expected, f"the creator shows {actual}, and the mover {expected}")
