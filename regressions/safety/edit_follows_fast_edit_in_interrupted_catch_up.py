"""Expected: an edit beats a fast clock's edit that it follows, although that is still on the task's former board, and
the interrupted meeting had no room for each task's bound (G7). The archive has the concurrent move, or lacks it.
In the control the meeting is complete.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.interrupted_bounds import TASKS, append_notes, receive_tasks, set_fast_clock
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set

for is_move_archived in (True, False):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    source, board = (archive.create_board(name) for name in ("source", "board"))
    archive.commit_operations(build_create(source, "task"))
    fast, mover = (add_holder(fleet, name, archive, source, board) for name in ("fast", "mover"))
    tablet = add_holder(fleet, "tablet", archive, board)
    mover.commit_operations(build_move(source, "task", board))
    if is_move_archived:
        complete_meeting(mover, archive)
    set_fast_clock(fast)
    fast.commit_operations(build_set(source, "task", title="fast"))
    fast.commit_operations(*(build_create(board, task) for task in TASKS))
    append_notes(fast, board)
    complete_meeting(fast, archive)
    receive_tasks(tablet, archive, board, is_interrupted=not IS_CONTROL)
    if not is_move_archived:
        sync_own_boards(tablet, mover)
    tablet.commit_operations(build_set(board, "task", title="later"))
    sync_through(archive, tablet, mover)
    title = tablet.read_items(board)["task"]["fields"]["title"]
    fleet.close()
    check_condition(title == "later", f"with is_move_archived {is_move_archived} the title is {title!r}")
