"""Expected: a tablet keeps a board whose reopening and second closing preceded its join (I31).
Without the fix: its first copy is a holder's with the first closing, so the archive's copy makes it leave the board.
Release 0.6.0 keeps it. In the control the holder has the second closing.
"""

import contextlib

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_supply

with contextlib.closing(Fleet()) as fleet:
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    update_board(archive, board, closed=True)
    holder, tablet = add_holder(fleet, "holder", archive, board), fleet.add_node("tablet")
    update_board(archive, board, closed=False)
    update_board(archive, board, closed=True)
    if IS_CONTROL:
        holder.send_request("PATCH", "/v1/replica-set", {"join": [board], "keep_closed": True})
        complete_meeting(holder, archive)
    set_clocks(fleet, DAY_S)
    tablet.change_replica_set(join=[board])
    complete_meeting(tablet, holder)
    assert find_board_info(tablet, board)["state"] == "active"
    sync_through(archive, tablet)
    state = find_board_info(tablet, board)["state"]
    check_condition(state == "active", f"the board is {state}, although no closing has followed the join")
