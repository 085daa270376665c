"""Expected: a holder of a task's present board is in `shown` only if it has the move that took the task there (O23).
Once: the author was confirmed without a move that had reached the archive a retention checkpoint before its
transaction.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_delete, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("crew"), archive.create_board("other")
archive.commit_operations(build_create(board, "task"))
author, mate = (add_holder(fleet, name, archive, board) for name in ("author", "mate"))
dispatcher = add_holder(fleet, "dispatcher", archive, board, other_board)
# The repair of this edit also settles the moves, so the delete causes none.
archive.commit_operations(build_set(board, "task", status="open"))
delete_id = author.commit_operations(build_delete(board, "task"))
complete_meeting(author, mate)
set_clocks_and_wait(fleet, 60)
dispatcher.commit_operations(build_move(board, "task", other_board))
dispatcher.commit_operations(build_move(other_board, "task", board))
sync_own_boards(dispatcher, archive)
complete_meeting(mate, dispatcher)
set_clocks_and_wait(fleet, 120 if IS_CONTROL else DAY_S)
complete_meeting(dispatcher, archive)

holders = archive.send_request("GET", f"/v1/transactions/{delete_id}/holders")
assert holders["tasks"] == [{"item": "task", "board": board}], holders
check_condition(
    "author" not in holders["shown"] or "task" in author.read_items(board),
    f"holders are {holders}, but the author does not show the task",
)
