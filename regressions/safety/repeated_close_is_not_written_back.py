"""Expected: a restored tablet that shows its `close` and a later reopening writes that reopening back after a retry
(A5, docs/guide/deployment.md).
An earlier fix: it leaves the closed board in the meeting that returns the first transaction whole, so it writes nothing
back. The board stays closed on every device.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))
backup = tablet.create_backup()
update_board(tablet, board, closed=True, request_id="close")
complete_meeting(tablet, archive)
update_board(archive, board, closed=False)
# An uplink carries archived transactions trimmed. In the control the link is local, and carries them whole.
complete_meeting(mate, archive, metered=not IS_CONTROL)
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
info = get_board_info(tablet, board)
assert info["state"] == "active" and not info["closed"], info
update_board(tablet, board, closed=True, request_id="close")
sync_through(archive, tablet, mate)
info = get_board_info(archive, board)
check_condition(not info["closed"], f"expected an open board, got {info}")
