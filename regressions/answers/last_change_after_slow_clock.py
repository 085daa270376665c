"""Expected: `last_change` is right or `null`, never an older transaction, whatever the wall clocks (A13, G7).
0.4.0: an edit from a clock that is one minute slow has a lower stamp than the create that it follows. If it arrives in
a state transfer, the tablet shows its value and names the create and its author as the last change.
"""

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import join_boards
from support.operations import build_add, build_create, build_set

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
editor = fleet.add_node("editor", f"--clock-offset-s={0 if IS_CONTROL else -60}")
board = tablet.create_board()
tablet.commit_operations(build_create(board, "task"), build_create(board, "hose", counters={"count": 0}))
tablet.sync_with(archive)
join_boards(editor, archive, board)
edit_id = editor.commit_operations(build_set(board, "task", status="done"))
with ThreadPoolExecutor(4) as pool:
    list(pool.map(lambda _: editor.commit_operations(build_add(board, "hose", 1)), range(4500)))
editor.sync_with(archive)
tablet.sync_with(archive, metered=True)
item = tablet.send_request("GET", f"/v1/boards/{board}/item?id=task")
assert item["fields"] == {"status": "done"}
check_condition(
    item["last_change"] is None or item["last_change"]["transaction"] == edit_id,
    f"the editor set the status in {edit_id}, but last_change is {item['last_change']}",
)
