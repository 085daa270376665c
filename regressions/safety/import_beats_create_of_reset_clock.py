"""Expected: an import loses to a concurrent create and its edits (C16).
Once: it wins if their clock reads the first five minutes of 1970.
"""

import os
import time

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("North")
tablet = add_holder(fleet, "tablet", archive, board)
wall_s = 600 if IS_CONTROL else int(os.environ.get("WALL_S", 240))
tablet.send_request("PUT", "/v1/clock", {"offset_s": wall_s - int(time.time())})
tablet.commit_operations(build_create(board, "task", {"status": "done"}))
tablet.commit_operations(build_set(board, "task", crew="edited"))
result = run_cli(archive, "import", "-", stdin="board,item,status,crew\nNorth,task,open,imported\n")
assert result.returncode == 0, result
sync_through(archive, tablet)
actual, expected = archive.read_items(board)["task"]["fields"], {"status": "done", "crew": "edited"}
check_condition(actual == expected, f"the task has the fields {actual}, expected {expected}")
