"""Expected: a saved edit wins against the write that it causally follows, whatever the clocks, also if a restored
tablet repeats its request (B1, G7, A5).
Without the fix: the retry has the lower stamp, so the first commit counts as the copy. The write-back gives the field
the value that the request had replaced, on every device.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"status": "open"}))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))
backup = tablet.create_backup()
mate.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 3600})
mate.commit_operations(build_set(board, "task", status="assigned"))
complete_meeting(tablet, mate)
edit = build_set(board, "task", status="done")
tablet.commit_operations(edit, request_id="finish")
sync_through(archive, tablet, mate)
assert mate.read_items(board)["task"]["fields"]["status"] == "done"
time.sleep(1.1)  # A retry in the second of the first commit can also have the lower stamp.
tablet.restore_backup(backup)
tablet.commit_operations(edit, request_id="finish")
sync_through(archive, tablet, mate)
statuses = {node.name: node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes}
check_condition(set(statuses.values()) == {"done"}, f"expected the status 'done', got {statuses}")
