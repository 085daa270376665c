"""Expected: after a write from a fast clock, the later of two concurrent edits wins among the tablets that have heard
of it (G8).
Open: if the lead falls below 31.7 days, or a power of two above that, between the edits, the earlier one can win.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

LEAD_S = (31 if IS_CONTROL else 49) * DAY_S
TASKS = [f"task-{index}" for index in range(32)]

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(*(build_create(board, task) for task in TASKS))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))

# The outcome depends on the second within a block of 8, so each task is written in another second.
for index, task in enumerate(TASKS):
    fast.send_request("PUT", "/v1/clock", {"offset_s": LEAD_S + index})
    fast.commit_operations(build_set(board, task, status="fast"))
set_clocks(fleet, 0)
sync_through(archive, fast, early, late)

early.commit_operations(*(build_set(board, task, status="early") for task in TASKS))
set_clocks(fleet, DAY_S)
late.commit_operations(*(build_set(board, task, status="late") for task in TASKS))
sync_through(archive, early, late)
values = [item["fields"]["status"] for item in late.read_items(board).values()]
check_condition(set(values) == {"late"}, f"{values.count('early')} edits beat one that was made a day later")
