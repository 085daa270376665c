"""Expected: `lost` names a value that lost to a concurrent delete, whatever the page size (O19, O20).
0.4.0: if the delete is on an earlier page, `lost` is empty and `is_loss_undetermined` is false, also with `exact`.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_set

fleet = Fleet()
archive, deleter = fleet.add_node("archive", is_archive=True), fleet.add_node("deleter")
board = deleter.create_board()
deleter.commit_operations(build_create(board, "task", {"title": "Clear road"}))
deleter.sync_with(archive)
editor = add_holder(fleet, "editor", archive, board)
delete_id = deleter.commit_operations(build_delete(board, "task"))
set_clocks(fleet, 60)
edit_id = editor.commit_operations(build_set(board, "task", crew="Crew 7"))
sync_through(archive, deleter, editor)
limit = 10 if IS_CONTROL else 1
change = send_query(archive, f"/v1/boards/{board}/item/history", id="task", exact="true", limit=limit)["changes"][-1]
assert change["transaction"] == edit_id
check_condition(
    [loss["winner"] for loss in change["lost"]] == [delete_id],
    f"with limit={limit} the edit has lost={change['lost']}, is_loss_undetermined={change['is_loss_undetermined']}",
)
