"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Open: the archive's clock is as fast as one that has written over 128 moved tasks. After an interrupted meeting, the
tablet dates its edits of all moved tasks ahead. In the control the archive's clock is right.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.interrupted_bounds import TASKS, append_notes, receive_tasks, set_fast_clock
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = (archive.create_board(name) for name in ("source", "board"))
archive.commit_operations(*(build_create(source, task) for task in ["task", *TASKS]))
archive.commit_operations(*(build_move(source, task, board) for task in ["task", *TASKS]))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
for node in [fast] if IS_CONTROL else [fast, archive]:
    set_fast_clock(node)
fast.commit_operations(*(build_set(board, task, status="done") for task in TASKS))
append_notes(fast, board)
complete_meeting(fast, archive)
receive_tasks(early, archive, board, is_interrupted=True)
early.commit_operations(build_set(board, "task", title="earlier"))
late.send_request("PUT", "/v1/clock", {"offset_s": 3_600})
late.commit_operations(build_set(board, "task", title="later"))
sync_through(archive, early, late)
title = early.read_items(board)["task"]["fields"]["title"]
check_condition(title == "later", f"the title is {title!r}, expected 'later'")
