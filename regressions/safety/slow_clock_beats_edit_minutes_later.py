"""Expected: an edit from a slow clock loses to a concurrent one that a right clock makes a minute later (G8).
Once: a clock that is over 12 days slow, and reads a date after 2026, dates its edit up to 32 s ahead per year of error.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

ERROR_S = (10 if IS_CONTROL else 40 * 365) * DAY_S
BLOCK_S = 2048

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
slow, late = (add_holder(fleet, name, archive, board) for name in ("slow", "late"))
# The create is at the start of a block, so the slow tablet's position is over 20 minutes later.
offset_s = 41 * 365 * DAY_S
offset_s -= (int(time.time()) + offset_s) % BLOCK_S
set_clocks(fleet, offset_s)
archive.commit_operations(build_create(board, "task", {"status": "open"}))
sync_through(archive, slow, late)
slow.send_request("PUT", "/v1/clock", {"offset_s": offset_s - ERROR_S})
slow.commit_operations(build_set(board, "task", status="slow"))
set_clocks(fleet, offset_s + 60)
late.commit_operations(build_set(board, "task", status="late"))
sync_through(archive, slow, late)
status = late.read_items(board)["task"]["fields"]["status"]
check_condition(status == "late", f"the edit {status!r} beats a concurrent edit that was made a minute later")
