"""Expected: after a write from a fast clock, the later of two concurrent edits wins among the tablets that have heard
of it (G8).
Once: at a lead of 12 to 31 days, an edit of release 0.4.0 beats one that an upgraded tablet makes an hour later.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

LEAD_S = (10 if IS_CONTROL else 30) * DAY_S
TASKS = [f"task-{index}" for index in range(16)]

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(*(build_create(board, task) for task in TASKS))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))

# The outcome depends on the second within a block of 4, so each task is written in another second.
for index, task in enumerate(TASKS):
    fast.send_request("PUT", "/v1/clock", {"offset_s": LEAD_S + index})
    fast.commit_operations(build_set(board, task, status="fast"))
set_clocks(fleet, 0)
sync_through(archive, fast, early, late)

early.commit_operations(*(build_set(board, task, status="early") for task in TASKS))
upgrade_nodes(archive, late)
set_clocks(fleet, 3600)
late.commit_operations(*(build_set(board, task, status="late") for task in TASKS))
upgrade_nodes(early)
set_clocks(fleet, 3600)
sync_through(archive, early, late)
values = [item["fields"]["status"] for item in late.read_items(board).values()]
check_condition(set(values) == {"late"}, f"{values.count('early')} of 16 edits beat one that was made an hour later")
