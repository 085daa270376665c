"""Expected: an edit of a task never changes another task with its id (I9, I15).
Once: two tasks of 0.3.0 move concurrently to one board. An edit there does not say which it means, and the archive's
separation gives it to the one that was created last.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y = [archive.create_board(name) for name in "WXY"]
archive.commit_operations(build_create(board_w, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)
alice.commit_operations(build_move(board_w, "1", board_y))
bob.commit_operations(build_move(board_x, "1", board_y))
set_clocks(fleet, 60)
alice.commit_operations(build_set(board_y, "1", status="done"))
sync_through(archive, alice, bob)
statuses = {item["fields"]["title"]: item["fields"].get("status") for item in archive.read_items(board_y).values()}
check_condition(statuses == {"first": "done", "second": None}, f"the tasks have the statuses {statuses}")
