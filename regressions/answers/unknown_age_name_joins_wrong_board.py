"""Expected: a join by a name that two of the peer's boards have is refused (A19).
The tablet has the names from release 0.4.0, and has met an archive since its upgrade.
"""

import contextlib

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
old_board, new_board = archive.create_board("Division A"), archive.create_board("Division A draft")
archive.commit_operations(build_create(old_board, "old"), build_create(new_board, "new"))
if not IS_CONTROL:
    use_release_0_4()
tablet = fleet.add_node("tablet")
complete_meeting(tablet, archive)
upgrade_nodes(*fleet.nodes)
complete_meeting(tablet, archive)
dispatcher = add_holder(fleet, "dispatcher", archive, old_board, new_board)
update_board(dispatcher, new_board, name="Division A")
complete_meeting(dispatcher, archive)
mate = fleet.add_node("mate")
complete_meeting(mate, archive, join=[old_board], metered=True)
with contextlib.suppress(ApiError):
    complete_meeting(tablet, mate, join=["Division A"])
complete_meeting(tablet, archive)
names = [get_board_info(tablet, board)["name"] for board in tablet.read_snapshot()["boards"]]
expected = []
check_condition(names == expected, f"the tablet has joined {names}, expected {expected}")
