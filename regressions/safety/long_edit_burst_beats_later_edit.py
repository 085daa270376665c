"""Expected: after a write from a fast clock, the later of two concurrent edits wins, to the second (G8).
Once: a second has eight stamps for the edits of a field with a future stamp, so a burst gains one for every eight.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
fast.commit_operations(build_set(board, "task", status="fast"))
fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S + 60})
fast.commit_operations(build_create(board, "other"))
set_clocks(fleet, 0)
sync_through(archive, fast, early, late)

# 480 edits gain 60 s.
late.send_request("PUT", "/v1/clock", {"offset_s": 50})
late.commit_operations(build_set(board, "task", status="late"))
for index in range(1 if IS_CONTROL else 480):
    early.commit_operations(build_set(board, "task", status=f"early {index}"))
sync_through(archive, early, late)
status = archive.read_items(board)["task"]["fields"]["status"]
check_condition(status == "late", f"expected the status 'late', got {status!r}")
