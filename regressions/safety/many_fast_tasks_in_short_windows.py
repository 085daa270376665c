"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Once: a fast clock had written thousands of tasks on another board, and a tablet had only meetings that were shorter
than their bounds. It, and a mate that caught up from it, dated their edits of moved tasks ahead.
In the control the clock is right.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.interrupted_bounds import append_notes, set_fast_clock
from support.meetings import add_holder, complete_meeting, sync_in_window, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board, other = (archive.create_board(name) for name in ("source", "board", "other"))
items = ("early", "mate")
for item in items:
    archive.commit_operations(build_create(source, item))
    archive.commit_operations(build_move(source, item, board))
fast = add_holder(fleet, "fast", archive, source, board, other)
early, mate, late = (add_holder(fleet, name, archive, board) for name in ("early", "mate", "late"))
if not IS_CONTROL:
    set_fast_clock(fast)
for tasks in ([f"task-{batch}-{index}" for index in range(2_000)] for batch in range(3)):
    fast.commit_operations(*(build_create(source, task) for task in tasks))
    fast.commit_operations(*(build_move(source, task, other) for task in tasks))
append_notes(fast, board)
complete_meeting(fast, archive)
for _ in range(12):
    sync_in_window(early, archive, 25_000)
    if "note-0" in early.read_items(board):
        break
check_condition("note-0" in early.read_items(board), "12 windows of 25,000 bytes have brought no entry")
sync_own_boards(mate, early)
assert "note-0" in mate.read_items(board)
for node in (early, mate):
    node.commit_operations(build_set(board, node.name, title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(*(build_set(board, item, title="later") for item in items))
sync_through(archive, early, mate, late)
titles = {item: late.read_items(board)[item]["fields"]["title"] for item in items}
check_condition(set(titles.values()) == {"later"}, f"the titles are {titles}, expected 'later'")
