"""Expected: a change has the same lost values on each page size (O20).
Without the fix: of two later edits with equal stamps, a page considers only one.
"""

import time

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"status": "open"}))
first, second = (add_holder(fleet, name, archive, board) for name in ("first", "second"))
second.commit_operations(build_set(board, "task", status="assigned"))
second.send_request("PUT", "/v1/clock", {"offset_s": 60})
first.send_request("PUT", "/v1/clock", {"offset_s": 70 if IS_CONTROL else 60})
time.sleep(1.05 - time.time() % 1)  # Both edits fall in one second.
second.commit_operations(build_set(board, "task", status="done"))
first.commit_operations(build_set(board, "task", status="waiting"))
sync_through(archive, first, second)
path = f"/v1/boards/{board}/item/history"
previous = send_query(archive, path, id="task", limit=2)["previous"]
paged = send_query(archive, path, id="task", limit=2, before=previous)["changes"][1]["lost"]
whole = send_query(archive, path, id="task")["changes"][1]["lost"]
check_condition(paged == whole, f"'assigned' has the losses {paged} on a page, and {whole} in the whole history")
