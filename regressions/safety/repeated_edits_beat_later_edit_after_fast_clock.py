"""Expected: after a write from a fast clock, the later of two concurrent edits wins, to the second (G8).
Once: at a lead of 21 to 31 days each edit of a field gains a second, so 40 edits beat one made 15 s after them.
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
fast.send_request("PUT", "/v1/clock", {"offset_s": (10 if IS_CONTROL else 30) * DAY_S})
fast.commit_operations(build_set(board, "task", status="fast"))
set_clocks(fleet, 0)
sync_through(archive, fast, early, late)
for _ in range(40):
    early.commit_operations(build_set(board, "task", status="early"))
set_clocks(fleet, 15)
late.commit_operations(build_set(board, "task", status="late"))
sync_through(archive, early, late)
check_condition(late.read_items(board)["task"]["fields"]["status"] == "late", "the earlier edit has won")
