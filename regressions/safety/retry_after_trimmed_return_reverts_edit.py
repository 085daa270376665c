"""Expected: once a restored tablet shows its own later transaction again, a retry of its `request_id` writes nothing
(O4, A5).
0.4.0: a crew mate returns the transaction trimmed. The retry commits again, and reverts that mate's later edit on every
device. A compensation cancels only additions.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_create(board, "task", {"status": "open"}))
complete_meeting(tablet, archive)
mate = add_holder(fleet, "mate", archive, board)
backup = tablet.create_backup()
edit = build_set(board, "task", status="started", crew="7")
first_id = tablet.commit_operations(edit, request_id="start")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed. In the control the link is local, and carries them whole.
complete_meeting(mate, archive, metered=not IS_CONTROL)
mate.commit_operations(build_set(board, "task", status="done"))
tablet.restore_backup(backup)
sync_through(mate, tablet)
assert tablet.read_items(board)["task"]["fields"] == {"status": "done", "crew": "7"}
second_id = tablet.attempt_commit(edit, request_id="start")
sync_through(archive, tablet, mate)
statuses = {node.name: node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes}
check_condition(set(statuses.values()) == {"done"}, f"the retry of {first_id} returned {second_id}: {statuses}")
