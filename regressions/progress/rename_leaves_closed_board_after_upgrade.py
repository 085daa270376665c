"""Expected: a rename makes no upgraded tablet leave a closed board that it has joined under release 0.6.0 (I31).
Without the fix: its rule has the stamp of an earlier closing that it listed at the join, so the reopening before the
join counts at the board's next change. In the control the tablet has not listed that closing.
"""

import contextlib

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_supply
from support.upgrades import upgrade_nodes, use_release_0_6

use_release_0_6()
with contextlib.closing(Fleet()) as fleet:
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    update_board(archive, board, closed=True)
    if not IS_CONTROL:
        complete_meeting(tablet, archive)
    update_board(archive, board, closed=False)
    update_board(archive, board, closed=True)
    complete_join(tablet, archive, board)
    upgrade_nodes(archive, tablet)
    sync_through(archive, tablet)
    assert find_board_info(tablet, board)["state"] == "active"
    update_board(archive, board, name="renamed")
    sync_through(archive, tablet)
    state = find_board_info(tablet, board)["state"]
    check_condition(state == "active", f"the board is {state} after a rename, expected active")
