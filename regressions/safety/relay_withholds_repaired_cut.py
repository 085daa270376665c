"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Once: for a task that has moved, the earlier wins if its author has caught up through a tablet that only relays the
board.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board_w, board_x, board_y = (archive.create_board(name) for name in "WXY")
archive.commit_operations(build_create(board_x, "task"))
archive.commit_operations(build_move(board_x, "task", board_y))
fast, early, late = (add_holder(fleet, name, archive, board_y) for name in ("fast", "early", "late"))
relay = add_holder(fleet, "relay", archive, board_w)
complete_meeting(relay, early)
fast.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
fast.commit_operations(build_create(board_y, "other"))
complete_meeting(fast, archive)
for _ in range(2):
    complete_meeting(relay, archive, metered=True)
    complete_meeting(early, relay)
assert "other" in early.read_items(board_y)
early.commit_operations(build_set(board_y, "task", title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board_y, "task", title="later"))
sync_through(archive, early, late)
title = archive.read_items(board_y)["task"]["fields"]["title"]
check_condition(title == "later", f"the task has the title {title!r}")
