"""Expected: a repeated `request_id` writes nothing (A5). Once: a restored tablet that retries before any meeting
commits again, and its `set` beats a crew mate's later edit (L4).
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
complete_meeting(mate, archive)
mate.commit_operations(build_set(board, "task", status="done"))
tablet.restore_backup(backup)
if IS_CONTROL:
    sync_through(mate, tablet)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 60})
second_id = tablet.attempt_commit(edit, request_id="start")
sync_through(archive, tablet, mate)
statuses = {node.name: node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes}
check_condition(set(statuses.values()) == {"done"}, f"the retry of {first_id} returned {second_id}: {statuses}")
