"""Expected: a tablet joins a board by its present name at a relay that has learned that name (A19, I28).
An undone fix: after any write-off in the fleet, the snapshot of a holder that has not heard of the rename replaces the
relay's name of the board by the earlier one. No later snapshot or directory corrects that.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division A"), archive.create_board("other")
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
holder = add_holder(fleet, "holder", archive, board)
holder.send_request("POST", "/v1/compact")
update_board(archive, board, name="Division Z")
sync_through(archive, fleet.add_node("office"))
archive.send_request("POST", "/v1/compact")  # Stands in for the retention period.
relay, joiner = fleet.add_node("relay"), fleet.add_node("joiner")
complete_meeting(relay, archive, metered=True)
assert get_board_info(relay, board)["name"] == "Division Z"
joiner.change_replica_set(join=[board])
for peer in (joiner, holder, *(joiner, archive) * 3):
    complete_meeting(relay, peer, metered=peer is archive)
assert get_board_info(joiner, board)["name"] == "Division Z"
try:
    complete_meeting(fleet.add_node("newcomer"), relay, join=["Division Z"])
except ApiError as error:
    check_condition(False, f"the relay names the board {get_board_info(relay, board)['name']!r}; the join got {error}")
