"""Expected: a holder of a task's present board is in `shown` only if it has the move that took the task there (O23).
Once: the author was confirmed without a move that had reached the archive a retention checkpoint before its
transaction.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, other_board = dispatcher.create_board("crew"), dispatcher.create_board("other")
dispatcher.commit_operations(build_create(board, "task"))
complete_meeting(dispatcher, archive)
author, courier = add_holder(fleet, "author", archive, board), fleet.add_node("courier")
delete_id = author.commit_operations(build_delete(board, "task"))
complete_meeting(courier, author)
set_clocks_and_wait(fleet, 60)
dispatcher.commit_operations(build_move(board, "task", other_board))
dispatcher.commit_operations(build_move(other_board, "task", board))
sync_own_boards(dispatcher, archive)
set_clocks_and_wait(fleet, 120 if IS_CONTROL else DAY_S)
complete_meeting(courier, archive)

holders = archive.send_request("GET", f"/v1/transactions/{delete_id}/holders")
print(holders)
assert holders["tasks"] == [{"item": "task", "board": board}], holders
check_condition(
    "author" not in holders["shown"] or "task" in author.read_items(board),
    f"holders are {holders}, but the author does not show the task",
)
