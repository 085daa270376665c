"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
A fast clock has created more tasks than the bounds of a short meeting list, and that meeting is interrupted.
A faulty build exempts a moved task from that date only outside its first board. In the control the meeting is complete.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window, sync_through
from support.operations import build_create, build_move, build_random_text, build_set

NOTE_COUNT, NOTE_LENGTH, TASK_COUNT = 40, 10_000, 3_000
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = (archive.create_board(name) for name in ("source", "board"))
archive.commit_operations(build_create(board, "task"))
archive.commit_operations(build_move(board, "task", source))
archive.commit_operations(build_move(source, "task", board))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
fast.commit_operations(*(build_create(board, f"task-{index}") for index in range(TASK_COUNT)))
for index in range(NOTE_COUNT):
    fast.commit_operations(build_create(board, f"note-{index}", {"text": build_random_text(NOTE_LENGTH, index)}))
complete_meeting(fast, archive)
if IS_CONTROL:
    complete_meeting(early, archive, metered=True)
else:
    sync_in_window(early, archive, NOTE_COUNT * NOTE_LENGTH // 4)
    assert TASK_COUNT <= len(early.read_items(board)) - 1 < TASK_COUNT + NOTE_COUNT
early.commit_operations(build_set(board, "task", title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board, "task", title="later"))
sync_through(archive, early, late)
title = early.read_items(board)["task"]["fields"]["title"]
check_condition(title == "later", f"the title is {title!r}, expected 'later'")
