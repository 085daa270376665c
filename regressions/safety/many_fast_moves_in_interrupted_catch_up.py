"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Once: a fast clock had written more moved tasks than the bounds of a short meeting listed, and it was interrupted.
Until the next complete one, the tablet dated its edits of all moved tasks ahead.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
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
set_fast_clock(fast)
fast.commit_operations(*(build_set(board, task, status="done") for task in TASKS))
append_notes(fast, board)
complete_meeting(fast, archive)
receive_tasks(early, archive, board, is_interrupted=not IS_CONTROL)
early.commit_operations(build_set(board, "task", title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board, "task", title="later"))
sync_through(archive, early, late)
title = early.read_items(board)["task"]["fields"]["title"]
check_condition(title == "later", f"the title is {title!r}, expected 'later'")
