"""Expected: after a write from a fast clock, the later of two concurrent edits wins among the tablets that have heard
of it (G8).
0.5.0: if the lead falls below 2^20 s (12.1 days) or a higher power of two between the edits, the earlier one can win.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

LEAD_S = (11 if IS_CONTROL else 13) * DAY_S
TASKS = [f"task-{index}" for index in range(4)]

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(*(build_create(board, task) for task in TASKS))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))

# The outcome depends on the parity of the second, so the tasks are written in different seconds.
fast.send_request("PUT", "/v1/clock", {"offset_s": LEAD_S})
for task in TASKS:
    fast.commit_operations(build_set(board, task, status="fast"))
    time.sleep(0.7)
set_clocks_and_wait(fleet, 0)
sync_through(archive, fast, early, late)

early.commit_operations(*(build_set(board, task, status="early") for task in TASKS))
set_clocks_and_wait(fleet, DAY_S)
late.commit_operations(*(build_set(board, task, status="late") for task in TASKS))
sync_through(archive, early, late)
values = {task: item["fields"]["status"] for task, item in late.read_items(board).items()}
check_condition(set(values.values()) == {"late"}, f"an edit beats one that was made a day later: {values}")
