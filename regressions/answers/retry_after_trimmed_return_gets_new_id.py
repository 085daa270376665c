"""Expected: once a restored tablet shows its own later transaction again, a retry of its `request_id` returns the first
id (O4, A5).
0.5.0: a transaction that has returned trimmed has no request hash, so the retry commits again and is undone later.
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
check_condition(second_id == first_id, f"the retry of {first_id} returned {second_id}")
