"""Expected: an edit that causally follows a retried request also beats its write-back (G7, B1).
Once: after a write from a fast clock, a device of 0.4.0 gives that edit the stamp of the write-back. The greater value
wins the tie, so the latest edit is lost.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))
if not IS_CONTROL:
    use_release_0_4()
editor = add_holder(fleet, "editor", archive, board)
use_release_0_5()

backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
mate.commit_operations(build_set(board, "task", status="started"))
set_persistent_clocks(fleet, 1200)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
sync_through(tablet, editor)
assert editor.read_items(board)["task"]["fields"] == {"status": "open"}
# The editor's clock is 20 minutes behind the tablet's.
editor.send_request("PUT", "/v1/clock", {"offset_s": 0})
editor.commit_operations(build_set(board, "task", status="done"))
upgrade_nodes(*fleet.nodes)
sync_through(archive, tablet)
sync_through(archive, editor, tablet, mate)
statuses = [node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes]
check_condition(statuses == ["done"] * 4, f"the devices show {statuses}, expected the last edit's value 'done'")
