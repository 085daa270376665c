"""Expected: a join by a board's present name joins that board (A19, I28). An undone fix: after any write-off in the
fleet, the snapshot of a holder that has not heard of a rename replaces the present name on the joiner. That counts as a
refutation, so the joiner leaves the board and joins the name's former owner.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division A"), archive.create_board("Division Z")
archive.commit_operations(build_supply(board), build_supply(other_board))
if not IS_CONTROL:
    author, mate = (add_holder(fleet, name, archive, other_board) for name in ("author", "mate"))
    backup = archive.create_backup()
    lost_id = author.commit_operations(build_draw(other_board, 1))
    author.sync_with(archive)
    author.kill()
    mate.sync_with(archive, relay=False)
    mate.send_request("POST", "/v1/compact")
    archive.restore_backup(backup)
    mate.commit_operations(build_draw(other_board, 1))
    mate.sync_with(archive, relay=False)
    fleet.request_write_off(lost_id, archive)
    sync_through(archive, mate)
holder = add_holder(fleet, "holder", archive, board, other_board)
holder.send_request("POST", "/v1/compact")
update_board(archive, other_board, name="Division Z, day 1")
update_board(archive, board, name="Division Z")
sync_through(archive, fleet.add_node("office"))
joiner = fleet.add_node("joiner")
complete_meeting(joiner, archive, metered=True)
complete_meeting(joiner, holder, join=["Division Z"])
states = [get_board_info(joiner, candidate)["state"] for candidate in (board, other_board)]
check_condition(
    states[0] != "absent" and states[1] == "absent",
    f"the board with the name is {states[0]}, and the name's former owner is {states[1]}",
)
