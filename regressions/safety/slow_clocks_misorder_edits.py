"""Expected: of two concurrent edits, the later by the authors' clocks wins, also after a write from a clock that is
ahead of both (G8).
Once: a clock that reads a date before 2027, and is more than 12 days behind a stamp, takes the next stamp. Edits of
two such tablets have equal stamps, so the greater value wins.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

NEW_YEAR_2027_S = 1_798_761_600
SLOW_WALL_S = NEW_YEAR_2027_S + (DAY_S if IS_CONTROL else -DAY_S)


def set_wall_time(node, wall_s):
    node.send_request("PUT", "/v1/clock", {"offset_s": wall_s - int(time.time())})


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
early, late = (add_holder(fleet, name, archive, board) for name in ("early", "late"))
set_wall_time(archive, SLOW_WALL_S + 20 * DAY_S)
archive.commit_operations(build_create(board, "task", {"status": "open"}))
sync_through(archive, early, late)
set_wall_time(early, SLOW_WALL_S)
early.commit_operations(build_set(board, "task", status="started"))
set_wall_time(late, SLOW_WALL_S + 3600)
late.commit_operations(build_set(board, "task", status="done"))
sync_through(archive, early, late)
status = late.read_items(board)["task"]["fields"]["status"]
check_condition(status == "done", f"the edit {status!r} beats a concurrent edit that was made an hour later")
