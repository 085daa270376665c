"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Once: for a task that has moved, the earlier wins if its author has only part of a transaction from a fast clock.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(build_create(board_x, "task"))
archive.commit_operations(build_move(board_x, "task", board_y))
fast, early, late = (add_holder(fleet, name, archive, board_y) for name in ("fast", "early", "late"))
fast.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
fast.commit_operations(build_create(board_y, "other", {"title": "other"}))
fast.sync_with(archive)
early.sync_with(archive, relay=False)
early.commit_operations(build_set(board_y, "task", title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board_y, "task", title="later"))
sync_through(archive, early, late)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [[], [], ["later", "other"], []], f"the boards show {titles}")
