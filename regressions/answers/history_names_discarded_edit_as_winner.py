"""Expected: `lost` names an edit of an upgraded item that lost to a concurrent delete and create, not the value that is
shown (O20, I10).
0.4.0: history ignores incarnations, and says that the shown value lost to the discarded edit.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
board = creator.create_board()
creator.commit_operations(build_create(board, "task", {"crew": "first"}))
creator.sync_with(archive)
editor = add_holder(fleet, "editor", archive, board)
creator.commit_operations(build_delete(board, "task"))
creator.commit_operations(build_create(board, "task", {"crew": "shown"}))
set_clocks(fleet, 60)
editor.commit_operations(build_set(board, "task", crew="discarded"))
sync_through(archive, creator, editor)
upgrade_nodes(*fleet.nodes)
assert archive.read_items(board)["task"]["fields"] == {"crew": "shown"}
changes = send_query(archive, f"/v1/boards/{board}/item/history", id="task", exact="true")["changes"]
lost_values = [loss["op"]["fields"]["crew"] for change in changes for loss in change["lost"]]
check_condition(lost_values == ["discarded"], f"the task has the value 'shown', and the lost values are {lost_values}")
